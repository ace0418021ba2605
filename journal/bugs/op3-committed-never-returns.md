# OP3: Committed messages that a recovery aborted never come back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The survivor had 7 of 10 messages and no marker. Only the other 3 were returned.

**Cause.** A stored batch counted as kept, though it had been aborted.

**Fix.** A kept batch is returned if its commit marker was lost and readers do not get it. A replica that gives up a marker is set aside whole, so its files have the batches.

**Cost.** Such a replica is copied afresh.

**What is left.** `SAFE BELOW` still counts messages of open transactions.

**Test.** `ReturnedMessagesTest.committedMessagesThatTheSurvivorHadWithoutTheirMarkerAreReturnedOnceAborted`.

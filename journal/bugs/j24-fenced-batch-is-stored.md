# J24: A fenced producer's batch is stored

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Eight of eight messages that were refused as fenced reached a consumer with `read_uncommitted`.

**Cause.** A connection that its coordinator had accepted within a second stored its batches while it asked.

**Fix.** Every batch waits for its coordinator. `Enrolment` is deleted.

**Cost.** A transaction takes three rounds instead of two, and a connection's publishes wait for the coordinator one after another. In a tester's trial of this rule, with two Java producers and 2 ms fsyncs on a busy machine, commits a second fell from 221 and 243 to 159 and 168.

**Test.** `TransactionsTest.aBatchThatComesJustAfterItsProducerWasFencedIsNotStored`.

## It came back as a race

**Found by** a tester, a model, before 0.6.0, just after batches began to be [stored once the coordinator has answered](../transactions.md#storing-once-the-coordinator-has-answered).

**How it showed.** Java producers were replaced about twice a second, with no fault. Of 351 messages that were refused as fenced, 37 were stored. On 0.5.0 it was none of 304.

**Cause.** A fence between the early join and its `Verify` made the outcome "unknown". That was true, but the client retries unasked, and reports only the retry's refusal.

**Fix.** Such a batch is acknowledged. Its transaction is over, so no commit can come to depend on the join.

**Test.** `TransactionsTest.aBatchThatIsStoredJustBeforeItsProducerIsFencedIsAcknowledgedAndAborted`. The script for J24 could not show it, since its zombie sends only after the fence.

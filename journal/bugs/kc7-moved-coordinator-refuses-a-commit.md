# KC7: One slow disk makes an older client's sound commit fail

**Found by** a model, testing 0.6.0.

**How it showed.** Java 2.3.1 had aborted once. Two transactions later its coordinator moved. It then wrote to a new partition, and its commit got a fatal error.

**Cause.** A transaction's writers are stored only once it has a suspect, or just after an abort. A new coordinator that found none refused any commit with a suspect.

**Fix.** It now begins the writers afresh. Only the participants that had joined before the move count as written to by an unknown connection.

**Cost.** None. The stored format is the same.

**What is left.** The commit is still refused if a connection's first write since the abort comes after the move, for a participant that joined before it. Only storing every transaction's writers would tell, at a round of fsyncs for each.

**Test.** `TransactionApisTest.aNewCoordinatorJudgesAPartitionThatJoinsAfterItsMove`. The one after it is expected to fail.

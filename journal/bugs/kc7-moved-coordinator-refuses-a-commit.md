# KC7: One slow disk makes an older client's sound commit fail

**Found by** a model, testing 0.6.0.

**How it showed.** Java 2.3.1 had aborted once. Two transactions later its coordinator moved. It then wrote to a new partition, and its commit got a fatal error.

**Cause.** A transaction's writers are stored only once it has a suspect, or just after an abort. A new coordinator that found none refused any commit with a suspect.

**Fix.** It now begins the writers afresh. Only the participants that had joined before the move count as written to by an unknown connection.

**Cost.** None. The stored format is the same.

**What is left.** The commit is still refused if a connection's first write since the abort comes after the move, for a participant that joined before it. Only storing every transaction's writers would tell, at a round of fsyncs for each.

**Test.** `TransactionApisTest.aNewCoordinatorJudgesAPartitionThatJoinsAfterItsMove`. The one after it is expected to fail.
## The rest

From level 8, a transaction that follows an abort in its epoch stores its writers from its beginning, so a new coordinator knows all that the old one did. A coordinator of 0.6.0 would stop keeping them up, hence the level.
Java from 2.4 is spared: its repeats are proof, so it makes no suspects. It says so in its request to add partitions, and if a suspect comes all the same, the worst is assumed as before.

**Cost.** Once an older client has aborted, its first batch for each partition of each later transaction waits for one more round of fsyncs, until it gets a new epoch. That has not been timed.

**Test.** `TransactionApisTest.aNewCoordinatorJudgesAPartitionThatJoinedBeforeItsMove`, with and without another connection's write before the move.

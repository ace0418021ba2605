# TY2: An orderly restart can leave kafkajs's producer stuck

**Found by** a tester, a model.

**How it showed.** In 2 of 8 restarts under eight busy producers, a commit failed with a closed connection. No data was wrong. Release 0.4.0 failed more often, by [KA6](ka6-moved-coordinator-refuses-commit.md).

**Cause.** kafkajs never repeats EndTxn, and `TransactionRelay.lookUp` names its own node even while that is stopping. The simulator shows that. The tester's own failures were not traced.

**Fix.** None yet. A stopping node could answer `COORDINATOR_NOT_AVAILABLE`.

**Test.** `TransactionApisTest.aStoppingNodeDoesNotDrawACommitToAConnectionThatItCloses`, which is expected to fail.

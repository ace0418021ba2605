# TY2: An orderly restart can leave kafkajs's producer stuck

**Found by** a tester, a model.

**How it showed.** In 2 of 8 restarts under eight busy producers, a commit failed with a closed connection. No data was wrong. Release 0.4.0 failed more often, by [KA6](ka6-moved-coordinator-refuses-commit.md).

**Cause.** Not traced. kafkajs never repeats EndTxn, and by reading, `TransactionRelay.lookUp` names its own node even while that is stopping.

**Fix.** None yet. A stopping node could answer `COORDINATOR_NOT_AVAILABLE`.

**Test.** None yet.

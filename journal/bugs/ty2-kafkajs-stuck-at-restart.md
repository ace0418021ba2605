# TY2: An orderly restart can leave kafkajs's producer stuck

**Found by** a tester, a model.

**How it showed.** In 2 of 8 restarts under eight busy producers, a commit failed with a closed connection. No data was wrong. Release 0.4.0 failed more often, by [KA6](ka6-moved-coordinator-refuses-commit.md).

**Cause.** kafkajs never repeats EndTxn, and `TransactionRelay.lookUp` names its own node even while that is stopping.

**Tried.** A stopping node answers `COORDINATOR_NOT_AVAILABLE` where it would name itself. kafkajs asks again, and asks another node once that connection has closed.
On real processes, eight producers had failed commits in most of 12 restarts before, and in none of 12 afterwards.

**Undone,** since it traded an error for a loss. kafkajs also looks its coordinator up in the middle of a send. That send then waited until the node had gone, and silently dropped the node's share (UC1).

**Made again** once a send was [one request](../one-leader-for-kafkajs.md), which has no share to drop.

**Test.** `TransactionApisTest.aStoppingNodeDoesNotDrawACommitToAConnectionThatItCloses`.

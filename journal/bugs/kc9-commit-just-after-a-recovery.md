# KC9: A commit just after a recovery is acknowledged, and is torn

**Found by** a tester, a model, on 0.6.0, after another model had read it in the code.

**How it showed.** One partition of an open transaction was recovered without its batch. The coordinator's node had 40 ms of delay. A commit that was sent once the recovery had been answered succeeded, and readers got one half.

**Cause.** A coordinator refuses such a commit by its own node's metadata, and the recovery's answer did not wait for that node.

**Fix.** A recovery is answered as done only once every node that took part in its plan has it, or has stopped answering. If one is still behind after 10 s, the answer is that the recovery was interrupted.

To confirm the metadata at each commit would add a round to each, and stop them all while the controller is down.
To shut the late node's recovery fence would not do: the decision is made at once, and only saved later.

**Test.** `TransactionsTest.aCommitIsRefusedAsSoonAsTheRecoveryOfItsPartitionIsDone`.

**Cost.** One more survey of the nodes for each recovery. Commits cost the same.

**What is left.** A commit that is sent while the recovery is under way may count as made before it ([J4](j4-recovery-gives-up-a-decision.md)). So may one whose coordinator cannot be reached from the node that recovers.

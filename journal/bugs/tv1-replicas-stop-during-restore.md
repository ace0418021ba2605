# TV1: Replicas that stop while `stream restore` waits count as up

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The restore went on 0.3 s after their nodes were killed, without their last messages.

**Cause.** No answer counted as done, and a node counts as up until it has been suspected for a while.

**Fix.** Each answer names its node, and only those nodes count. Beside a node of 0.4.0, whose answer does not, the old rule holds.

**Cost.** A restart during the wait can make the command fail. It can be given again.

**Test.** `DeletedStreamTest.replicasThatStopWhileTheRestoreWaitsForThemCountAsDown`.

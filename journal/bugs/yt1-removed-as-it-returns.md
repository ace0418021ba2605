# YT1: A given-up node is removed in the moment of its return

**Found by** a tester, a model, on the fix of [TL4](tl4-drained-node-holds-the-only-copy.md).

**How it showed.** A recovery gave up a node, which was drained while it was down. Its removal was refused with "Start it". The operator did, and repeated the removal. That was accepted as soon as the node answered, with the only copies of saved messages still on its disk.

**Cause.** A node said that it had messages to return only once it had heard of the recovery, set them aside and listed the files. Until then it looked like one that had none.

**Fix.** It counts as returning from its start on. After a recovery, a drained node does so while it still has any replica, since it sets messages aside before it drops one. Any node does so until it has counted its replicas, and from the making of a file until that is listed.
The node that is asked judges the first of these, since the returning one may know of neither the recovery nor the drain.

**Test.** `StatusTest.aGivenUpNodeIsNotRemovedBeforeItHasSetItsMessagesAside`.

**Cost.** After a recovery or a restore, a drain also waits until its node has dropped its replicas. If that node's disk is frozen, it must be stopped and declared dead.

# UA3: Deleting a stream does not always free the disk

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One of two replicas was down, a publish timed out, and the stream of 305 MB was deleted. The other node kept the whole log as `*.set-aside-*` files. When its disk filled they stayed, and other streams got 507.

**Cause.** Since b5c2e48b, a replica whose [last messages find no votes](tv2-lone-replica-drops-its-tail.md) sets its whole log aside, in `Tiering.mayBeDeleted`. Set-aside files are never deleted.

**Fix.** Not fixed. The commit stays, because it ends losses. The replica could set aside only its tail, and drop that after the grace period.

**Test.** `LeavingReplicaTest.aDeletedStreamLeavesAFullDiskThoughItsLastMessageFoundNoVotes` is expected to fail.

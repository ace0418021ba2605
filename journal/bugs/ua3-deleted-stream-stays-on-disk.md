# UA3: Deleting a stream does not always free the disk

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One of two replicas was down, a publish timed out, and the stream of 305 MB was deleted. The other node kept the whole log as `*.set-aside-*` files. When its disk filled they stayed, and other streams got 507.

**Cause.** Since b5c2e48b, a replica whose [last messages find no votes](tv2-lone-replica-drops-its-tail.md) sets its whole log aside, in `Tiering.mayBeDeleted`. Set-aside files are never deleted.

**Fix.** It sets aside only the messages that its final point left out, and any open transaction before them. They are copied from memory, since a second name would keep a whole segment.

**Cost.** That small file stays until an operator deletes it. So do the segments of an open transaction that has left memory.

**Test.** `LeavingReplicaTest.aDeletedStreamWithNoMajorityLeavesAFullDiskOnceItIsErased`.

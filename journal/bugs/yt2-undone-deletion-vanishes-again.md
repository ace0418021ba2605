# YT2: Messages that an undoing has brought back vanish again

**Found by** a tester, a model, on the second fix of [J6](j6-deletion-loses-last-messages.md).

**How it showed.** Records were deleted by hand before their upload, and the deletion was undone. Readers got all of them. After each replica had been rebuilt in turn, four were gone, and so was one half of a committed transaction.

**Cause.** The bucket has empty batches in their place, while a replica's last segment still has the records. A read prefers the replica.

**Open.** To undo J6's fix would lose every older message too. A fix must have reads below the former start go to the bucket, and so keep that offset in the partition's state, or else upload what the leader still has when the undoing is ordered, which is too late if an object has followed.

**Test.** `RestoreTest.whatAnUndoingBringsBackStays`, expected to fail.

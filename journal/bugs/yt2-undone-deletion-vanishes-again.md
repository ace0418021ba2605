# YT2: Messages that an undoing has brought back vanish again

**Found by** a tester, a model, on the second fix of [J6](j6-deletion-loses-last-messages.md).

**How it showed.** Records were deleted by hand before their upload, and the deletion was undone. Readers got all of them. After each replica had been rebuilt in turn, four were gone, and so was one half of a committed transaction.

**Cause.** The bucket has empty batches in their place, while a replica's last segment still has the records. A read prefers the replica.

**Fix.** When an object is offered that begins below the partition's start, each replica notes how far its empty batches can reach. Reads below that go to the bucket, even if the log has the offsets. So the undoing shows only what it can keep, as the guide says.
The offset is an ignorable section of the snapshot. A node of 0.6.0 drops it, and reads as before.

| option | why not |
|---|---|
| Undo J6's fix | It would lose every older message too. |
| Upload what the leader still has | It would upload records that an operator has deleted, and another replica may have more than the leader. |
| Read all below the former start from the bucket | It needs a new command, and makes a small stream's reads depend on the bucket where no record is missing. |

**Cost.** After such an undoing, what is left of a replica's first segment is not used for those offsets.

**Test.** `RestoreTest.whatAnUndoingBringsBackStays`.

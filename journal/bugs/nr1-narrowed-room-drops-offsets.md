# NR1: A crowded node dropped a deleted stream's offsets

**Found by** a tester, a model, on real processes, before any release had it.

**How it showed.** On three nodes of `--memory 256m` with an archive, 480 groups used under 5% of their room. The nodes then took producers and partitions until more were refused.
A stream was deleted, and restored 75 s later. It had its messages, but no group had its offset.

**Cause.** A deleted stream's offsets give way once the groups' room is 60% full. Since [rooms share one account](../one-account-for-state.md), a room's limit follows what it holds whenever heap is short, so it always looked that full.

**Fix.** That decision goes by the room's full size (`GroupRecordTable.shareOfFullRoom`).

**Test.** `SharedHeapTest.aDeletedStreamKeepsItsOffsetsThoughOtherStateHasNarrowedTheRoom`.

**Cost.** In a narrowed room, new offsets and members can be refused while a deleted stream's offsets stay. That ends with its grace, or when it is erased.

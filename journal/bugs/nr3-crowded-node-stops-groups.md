# NR3: On a crowded node no consumer could join its group

**Found by** a tester, a model, on real processes, before any release had it.

**How it showed.** On three nodes of `--memory 256m` with an archive, 480 groups had offsets, and used under 5% of their room. The nodes then took 182,000 producers, and partitions until more were refused.
From then on a consumer of any of those groups got `GROUP_MAX_SIZE_REACHED`. With 105,000 producers it joined in 0.4 s.

**Cause.** Replicas are to leave each room a third more than it holds, which was 0.5 MB here. But they are admitted in steps of 2%, and without the heap of the metadata, which was 1.9 MB. So [the account](../one-account-for-state.md) was overdrawn.
A room's limit was then just what it held, and fell with each member that left.

**Fix.** The account has always kept a thirty-second of each room beyond what it holds, and the limit now includes that (`RoomPart`). While nothing is free, the limit neither rises nor falls.
A group that exists is held to its own and its owner's share of the full room, since it is beyond its share of a room that follows what is held.

To admit replicas more exactly would not have been enough: segments, the metadata and repairs can overdraw the account later.

**Tests.** In `SharedHeapTest`: `aGroupGrowsALittleThoughNoHeapIsFree` and `whatAGroupGivesUpWhileNoHeapIsFreeItMayTakeAgain`. `MemorySharesTest.allRoomsFitInTheHeapAtOnce` passes unchanged.

**Cost.** One user's groups can take all that is left of a narrowed room. A room that has used up its thirty-second is full, and the status says so.

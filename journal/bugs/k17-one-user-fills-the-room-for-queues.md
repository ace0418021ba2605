# K17: One user could have all others' new queues refused

It was a stated limit. A user with a right to a prefix of groups could open a partition's 100 queues, or fill a node's room.

**Cause.** Queues had no owner.

**Fix.** From level 8 a window names the user who opened it. A full room, of a node or of a partition, has a reserve of a quarter on top. It is for signed-in users who have less than a sixteenth of that room.
On a node the reserve comes out of the cache of jobs that are read ahead, so queues take no more heap than before.

| not chosen | why |
|---|---|
| no user gets more than a part of the room | A cluster with one user would lose the rest. |

**Tests.** `QueueTroubleTest.oneUserLeavesRoomForAnothersQueue`, `QueuesTest.aUserWhoHasFilledTheRoomLeavesTheReserveToOthersAlsoAfterARestart`.

**Cost and limits.** A partition can have 125 queues. Five users together can use up the reserve too. While the room is full, everyone's queues have 32 locks, as before.

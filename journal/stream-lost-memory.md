# A node that has lost its memory is a different member

**The problem.** A node that returns with an empty or an old disk may have voted, and may have
acknowledged entries that it no longer has. If it counts as before, it can help a stale replica to win.

**Options** (compared by argument, not by measurement).

1. *A "recovering" flag*: the replica abstains until it has caught up with a leader that the others
   confirm. It needs no change of membership. It is right for three replicas, and wrong for five: a
   candidate can hold the forgotten vote, and win with it after the node has rejoined under the old
   leader and helped that one to commit.
2. *A new name*: Raft knows a member as (node, disk incarnation + generation of its seat). A node that
   has lost something draws a new incarnation. Its old name is then a voter that never answers, and its
   new one is a stranger, which the leader adds as a learner, promotes, and swaps for the old.

**Choice.** The second. Raft has no code for it at all, and the procedure that drains a node or rebuilds
a dead one (`Reseating`) is the same one, so it is exercised all the time. The generation covers a case
that the first draft missed: a node that gives up a stream and is later given it again has forgotten
its promises too, on a perfectly good disk.

A rolled-back node keeps its data. An old log is still a valid Raft log, so it catches up from there.

**Noticing a rollback.** Every frame carries its sender's durable log position, and peers keep the
highest. Comparing that mark with the node's present position is not enough: a restored node that runs
for a while unseen writes past it. So a mark names one run of the process, and the node keeps the
position at which each of its last 64 runs ended. Marks are shown in the handshake, before any vote.
After a restart a node also withholds its vote until its peers have had their say: [how long](peer-absent-witness.md).

**The price.** The swap needs a majority of the old voters, so with three replicas both others must be
up. If two of three lose their memory, the stream stops rather than guess.

**A move must not raise the majority.** A move used to pass through four voters: the newcomer was promoted, and then its
predecessor removed. The simulator (seed 11354 at 29863a3) found the cost. With the predecessor dead, two of three
were a majority, and the promotion made it three of four. The newcomer had lost its disk 130 ms earlier, in silence, so the
promotion itself ended the stream. The options, compared by argument:

1. *Ask for fresher evidence before promoting.* It narrows the window and cannot close it: the disk may go just after.
2. *Remove the predecessor first, if it seems dead.* That passes through two voters. If the predecessor was only out of
   reach, one lost disk then ends the stream, which is worse than before.
3. *Joint consensus.* A majority of the old voters and of the new. For a single swap that is the same as the two sharing one
   vote, which takes both, so it costs one flag in `Membership`. Every majority of the four is still one, and so
   are the two that stay. Either way out of it, forward or back, only adds majorities.

We took the third. A swap also waits until the voters that stay are a majority that answers, so that it does not stake a
stream that is already one short on a newcomer. `MoveTest` has both stories, and both failed before. What remains is
inherent: a newcomer and a voter that stays, lost so close together that the leader has seen neither, are two of three.

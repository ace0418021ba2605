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

# A Raft core with no heartbeats and no stored votes

**The problem.** A node holds 150 to 500 replicas. A heartbeat for each would cost more than the
messages on quiet streams, and a vote that waits for an fsync turns a slow disk into an election storm.
These are design arguments; the simulator is what tests them (`safety-rules.md`, `simulator-bugs.md`).

**Liveness belongs to links.** A link delivers in order, and loses messages only by going down, which
both ends hear of. Given that, a group needs no timer while it has a leader:

- A follower believes in its leader until the link to it changes, or the leader says `Resigned`. That
  message is new: the node's heartbeats go on after a leader steps down, so nothing else would say so.
- A leader probes a follower whenever its link changes, or it hears that follower ask for a pre-vote.
- The commit index rides on the next append, or on one notice within 100 ms. Then the group is silent.

The alternative was to list each group's term and commit index in the node's heartbeat, which repairs
itself after any loss but costs bytes and CPU in proportion to the streams, for ever. It was not built.

**What was taken from etcd/raft**, as ideas: a follower is either probed or streamed to; a rejection
names an index and a term, so that a whole term is skipped in one round; pre-votes never change a term.
What was not: its window of messages in flight for each follower (here credit is in bytes, for the
whole node), and the append that it broadcasts after each commit, which at one message a batch would
double the packets. Entries are *pulled*: Raft says that a follower has something coming, and the host
sends it when there is credit, from memory or from disk.

**A restarted follower must not depose its leader.** With a term ceiling, a node restarts about a
million terms ahead. In plain Raft its first refusal would make every leader that it follows step down.
Stepping down is never needed for safety, so here the refusal says whether the follower has a leader.
If it has none, the leader goes on serving, waits until the ceilings allow, and re-elects itself with
no pre-vote. Publishes queue for that round trip, and Kafka's leader epoch does not change.

**A hole that the ceiling opens.** A follower follows at any term but remembers only its ceiling, so
after a restart it can be at a *lower* term than a leader that it has followed, and meet an older one.
Plain Raft may assume that any leader agrees with a follower's committed entries; this one may not.
So a follower never truncates at or below its commit index, and ignores a leader that asks it to.

**An install can be ahead of its base.** A new replica needs every message that is still retained, not
just those after the latest snapshot. So it is given the state as of now and the log from its start,
and skips the entries that the state already covers. It cannot stand until its log reaches the state.

# Fifty thousand partitions on three nodes

**The problem.** An audit created 75,000 empty partitions on three default nodes. The controller accepted them,
and then every partition and the controller lost their leaders for good. With 50,000, a restart of every node left
43,419 without a leader after 45 s.

All times here are rough. They are from three processes on one machine that was busy with other work (a load of
8 to 65 on 32 cores), with their data in memory and 2 ms added to each fsync. Eight HTTP clients published to
random partitions, and every node was asked for its status and metrics about once a second.

## Why it collapsed

The first guess was the heap, and that was only the second cause. In a profile of the restart, 73% of the loop's
time was in the tick, and 44% in pre-candidates alone. All 50,000 replicas campaigned at once, each tick walked all
of them, and answers arrived after the retry that made them useless. Cycles took up to 1.5 s, so links dropped too.

| cause | at 50,000 replicas | now |
|---|---|---|
| Elections had no bound. | none ended | 256 under way, the others in a queue, the controller exempt |
| Each tick, and each change of a link, walked every awake replica. | most of the loop | 1,000 a tick, in turns |
| The set of wanted links was rebuilt whenever one replica changed. | a walk in most cycles of a start | counted as replicas change |
| A leader with a dead follower never slept. | 25,000 awake for the whole outage | it sleeps until the link changes |
| Leaders went back at one a tick. | minutes, by arithmetic | faster the more that wait: about 20 s |
| Status, and each sweep of the store, walked everything in one cycle. | 150 ms and 80 ms | 1,000 a cycle |
| Recovery made and synced a segment for every log that had an entry. | 18 s before listening | a few bytes stay in the checkpoint |
| An idle replica took 3.4 KB of heap. | 179 MB of 320 after one restart | 157 MB, after a failover too |

Open files were no cause: a file is open only for the length of a job. Gossip did not show in the profile.

A replica may hear late that a link has changed, but always before its next message. The exception is a leader
with uncommitted entries, which must stop counting the peer's acknowledgments before its own disk completes a majority.

## What was tried for elections

1. **A bound, with no queue.** A refused replica asked again on its next turn. Those that wanted an election
   bunched together in the rotation, so only 256 began in each round, and a dead node's 16,667 partitions took 20 s.
2. **A bound and a queue**, with leaders asleep while their follower is dead: 2.0 to 3.9 s. This was kept.
3. A fixed rate was not tried. It would have to suit the slowest JVM, whereas a bound follows the answers.

A refused pre-vote gives its place back at once, and any election does after 500 ms, so that partitions which cannot
be won do not starve the others. An ordinary failover, of up to 256 partitions a node, meets neither limit.

## The limit

A node registers 80 replicas for each MiB of `--memory`, which is half its heap. Placement still aims at even load.
Where it picks a full node, `Capacity` finds a stand-in that does not share a rack, or the request is refused.
Closing every copyset that has a full node was rejected on paper: a full cluster of three could then never move a
replica to a fourth node.

| with 51,101 partitions | before (50,001) | after |
|---|---|---|
| all led after a restart of every node, from the kill | not in 45 s | 12.5 to 17.2 s in five restarts running; up to 24.7 s at the highest load |
| all led after one node is killed | not measured | 2.9 to 3.9 s |

`ManyPartitionsTest` tells both stories with 12,000 partitions, in a simulator whose cycles take time in proportion
to what they send. Without the pacing its controller is not elected in 5 s. At three times that price for a byte, paced
cycles also grew long enough to drop links: the limits are counts, not times, so a far slower machine would need lower ones.

## What is left

- **The heap is tight at the limit.** The young generation has a floor of 40%, so with about 180 MB live a collection
  can find no room, and a full one follows, of about 0.5 s. That happened 6 times in 19 process lifetimes. Peers take it for
  a failure and elect again, and up to 8 of about 2,500 publishes failed in such a spell. A floor of 25% was run once, at a load too high to compare.
- A start holds the loop for 0.5 to 1.4 s, a new controller's first plan for 0.2 s, a checkpoint's cut for 0.1 s, and
  the creation of 5,000 partitions for 0.2 to 0.4 s, or 0.7 s at the highest load. These are still one cycle each.
- Each restart gives every log a new segment, which stays until retention removes it. After five, the heap held 183 MB.
  Dozens of restarts within the retention time would fill it.
- Moves then ran eight to a node at a time, [which has changed](moves-at-once.md). Moving tens of thousands of replicas was not tried.

## What else to expect at the limit

- The replicas fill half the heap, which leaves clients about 10 MiB beyond [their guaranteed shares](../docs/limits.md#memory): some 4,000 connections. With more, raise `--memory`.
- With 250,000 partitions on twelve nodes, a dead node's partitions save again after 1.7 s, against 0.25 s with 25,000. The controller never waits.
- While tens of thousands are created, or first written to, other clients can wait 0.2 to 0.8 s. Peers may take such a pause for a failure, and elect again.
- Status and metrics can be a second old.
- Each election that a partition has had takes 2 to 6 bytes of heap on each of its replicas, until retention removes the messages before it.
- A node remembers 200,000 leader epochs, in equal shares of 8 to 1,000 for each replica, and those on both sides of each recovery. OffsetForLeaderEpoch finds the end of an older one by reading the log: it is the first batch of a later epoch that is still there.

Revocations and changes of password may use the metadata's room on the node with most to spare, and other changes only that on the node with least.

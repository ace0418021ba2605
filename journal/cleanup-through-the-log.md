# Retention and compaction go through the log

## The problem

Each replica expired segments and dropped tombstones by its own clock and its own copy of the settings. An audit of d45f545 showed two losses on real processes.

- A node was cut off while its stream was made compacted. It expired its copy by the old setting, and then led: 0 of 100 keys could be read.
- A node was down while the others dropped a tombstone. It came back with the value and led, a consumer read the value from it and the rest from the next leader, and kept the deleted key.

Seven of the first ten stories in `CleanupThroughTheLogTest` failed at d45f545. The others hold what the fix could have broken, or missed.
[The storage guide](../docs/storage.md#what-may-be-deleted) says how it works now.

## A leader that has not heard of a change

Putting the decision in the log stops a lone replica. It does not stop a leader that keeps its majority while all three are cut off from the controller.
These options were weighed, and only the last was built.

| option | why not, or what it costs |
|---|---|
| 1. Write the settings, with their version, into each partition's log. | That stops a later leader from going back, but not the leader that never heard. It also needs a feature level, and an entry in every idle partition at each change. |
| 2. As 1, and answer a change of settings only when every partition has it. | One partition with no majority then blocks the command, and a change that timed out is still half made. |
| 3. The leader finds what is due, has the controller confirm that its metadata is current, and then proposes. | Chosen. It needs no new format, so it protects a cluster at feature level 1 too. Retention waits while the controller is away. |

At first the wait ended when half of the free space had gone, or a replica's disk was full, so that writes never depended on the controller. But old settings could then still
delete saved messages. A refused publish can be sent again, and a deletion cannot be undone, so the wait now has no limit. That cannot deadlock: the controller answers on full disks,
and DeleteRecords works without the controller.

A node that has something to delete now keeps a link to the controller. That has not been measured on a large cluster.

## Tombstones

The first idea was to let the leader purge alone, and have a replica that is behind refuse reads until it has compacted. But a consumer may have had the value from the previous
leader, so the wait of `delete.retention.ms`, a day by default, would begin again at each change of leader. Each replica already noted in its checkpoint since when its tombstones have had
no values before them. So each reports that, and the leader proposes the lowest. The price is that no tombstone goes while a replica is down.

The refusal stayed, for a replica whose compaction a crash or a restore has undone. It is why a report need not wait for a checkpoint.

A replica that never reached `min.cleanable.dirty.ratio` would now hold up every purge. So the leader also decides how far to compact, and all replicas go exactly that far.

## What the first design missed

- If only the leader's ages count, a leader with a new disk takes every message for young, and all three replicas keep twice the retention. So followers report what has expired.
- A follower with no room takes no entries, so it would never reach the entry that frees room. So the leader's answer carries the committed start.
- A leader that runs 0.2.0 proposes nothing, so its upgraded followers would fill their disks. They go on expiring by themselves until a later release leads.
- A replica that is removed no longer reports, though it may just have served a value. So no tombstone goes for `delete.retention.ms` after a member has left.
- A leader that was paused and removed served a deleted value when it woke. So reads of a compacted partition need a ReadIndex that is under a second old. A ReadIndex for every read would need no clock, but would add a round trip to each fetch.

## What the simulator finds

Random runs now also change retention by age, and have three consumers that build a table of each compacted partition. Seeds 1 to 4,000 pass.
Each row below is a run of `bin/simulate --seeds 600` with one part of the fix taken out.

| taken out | seeds that fail | invariant |
|---|---|---|
| each replica expires by itself, as before | 1, 2, 3 and 5, after which the run was stopped | `LEADERS_AGREE_ON_THE_START` |
| the same, with that invariant turned off | 214 | `EXPIRY_GOES_BY_CURRENT_SETTINGS` |
| the leader proposes without asking the controller | 161 | `EXPIRY_GOES_BY_CURRENT_SETTINGS` |
| each replica compacts and purges by itself, as before | 15 and 472 | `CONSUMER_SEES_DELETION` |

On real processes, the node that was cut off now serves 100 of 100 keys, and the consumer ends without the deleted key, after a kill and after a graceful stop.

## What it costs

A leader writes at most one `Trim` for each segment that expires. This was counted in the simulator, with a real disk's store settings: three nodes, 2,000 partitions,
a retention of 4 s, and 4,000 messages of 1 KB a second. All partitions together wrote about 1,000 such entries a second, one each for every flush, and none from 10 s after the load
had ended. A node held 32 to 63 MB, against 34 to 56 MB before the change.

On real processes there is only a rough comparison, on a machine so busy that neither build kept up with the 240 MB/s offered to 2,000 partitions. With a retention of 4 s,
a node's segments peaked at 4.2 GB, against 4.3 GB before, and both builds then deleted them all. The cost in latency and CPU at such a rate has not been measured.

## The steps of a deletion

1. Five times a second, or less often on a crowded node, each leader asks its log what is due. If nothing is, it sends and writes nothing.
2. The leader's node has the controller commit a *grant* for the partition, and waits until its own metadata has that. One request serves all its partitions, four times a second at most.
3. If the settings are still those that the leader went by, it proposes the entry. A full disk refuses publishes, but takes these entries.
4. Once the entry commits, consumers see the new start. Each replica's next checkpoint deletes the segments that lie wholly below it.
5. The leader confirms that it still leads and has no deletion under way, and has the grant ended. If it has failed, its successor does so.

A change of settings is done once each of the stream's partitions has no grant, or its leader has confirmed the same (`CleanupBarrier`). A later grant brings the new settings with it.
After a migration or a recovery of the controller, every partition has a grant until its leader ends it.

**A follower** tells the leader when it has had something due for a second. So messages expire on time even if the leader's node has been down.
The leader answers with the committed start, which lets a follower that has no room for more entries free some.

## The entries that allow a deletion

| entry | says |
|---|---|
| `Trim(N)` | The partition now starts at offset N. Retention and DeleteRecords write it. |
| `Compact(N)` | A message may go if a later one below N has its key. |
| `Purge(N)` | The tombstones below N may go. |
| `Uploaded`, then `Archived` | [The bucket](../docs/archive.md) has the messages up to an offset, so the local retention may drop them. |

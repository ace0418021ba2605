# Compaction

**The problem.** Kafka Streams, distributed Connect and MirrorMaker 2 would not start, because each creates a compacted topic.
The store had three habits that stood in the way. Its segments were the Raft log, so an entry could not go while later ones stayed. It found offsets by
counting records. And it repaired damage by overwriting bytes with a peer's, which needs replicas that are equal.

## The designs

Only the chosen one was built. The others were worked out on paper, until each met the difficulty named.

| design | a follower that is behind | why not |
|---|---|---|
| 1. Remove entries from inside the Raft log, and leave *gap entries* that span many indexes. | gets the gaps by AppendEntries | Indexes stop being dense in Raft, its codec and the tail in memory, which are the path of every publish. Leaving an empty entry for each instead costs 45 bytes for every batch ever written. And a follower may have a value and never get its tombstone, so replicas must agree on when tombstones go. One that is away then holds them all back, and a folder that is put back from a copy still needs a rule of its own. |
| 2. The leader compacts, and appends what is left to the log again, as consumer groups do with their offsets. | as now | Every pass sends the whole table through three write-ahead logs and two links, in the way of publishes. Offsets would no longer rise along the log. |
| 3. The compacted part is a snapshot, sent whole by the leader, and swapped in together with the log's reset. | waits for the transfer | The swap must be atomic with a write-ahead record, yet files become durable only by a checkpoint. Each change of leader starts the transfer again, and repair needs a second mechanism. |
| 4. As 3, but the log is reset first, and the replica fetches the data from any peer afterwards. | follows the log at once, and acknowledges when it is whole | Chosen. |

In design 4, `raft` is unchanged, and so are the segment's format and the path of a publish. One operation, "write new segments and swap them for old
ones", is compaction when it reads this disk, and a rebuild or a repair when it reads a peer's. Offsets are still found by counting: an entry of retained data counts
the offsets of the records removed before it as its own.

It is safe to reset a voter's log for the same reason as after retention. The voter lacked a committed entry, so a majority without it has all
that is committed. Since it reports a durable index of 0 until its copy is durable, that majority also has the retained data.

**Its price** is that a follower which misses one compacted entry copies the whole table. So a leader leaves what a follower lacks alone for five
minutes. A follower does not know what the others lack, and waits only 10 s. If it becomes the leader while a third replica is away, that replica may be rebuilt.

## Tombstones

The first idea was that a copy must come from one peer, whose cleaner stands still meanwhile. Then a byte of damage costs the whole table, and two
damaged replicas cannot mend each other. But removing a replaced value can never make pieces disagree; only dropping a tombstone can. Two
offsets for each copy, `CleanerMarks`, say whether that may have happened. In 500 random runs, 736 rebuilds and 37 repairs were completed,
and the marks made a copy start again 24 times.

Kafka stamps a tombstone's batch with a wall-clock deadline. Here no expiry depends on the wall clock, so a replica notes one offset and one time in service, and
the tombstones below that offset age together.

## Breaking it on purpose

| the change | the simulator |
|---|---|
| a key's latest record is removed too | `LATEST_VALUE_SURVIVES`, at the first seed |
| a replica acknowledges before it has its retained data | `DURABLE_SURVIVES_POWER_CUT`, at the first seed |
| the marks are ignored | `DELETED_KEY_STAYS_DELETED`, in one of 700 seeds. `CleanerTest` has the case as a script. |
| no snapshot is taken when the base moves | nothing. The checkpoint that makes a swap durable takes one anyway, so that code was deleted. |

## Speed

`keelson bench compaction` writes 10 million keys twice into one partition, 2.25 GB, and then turns compaction on under 2,000 publishes a second. Three
nodes at the default memory shared one virtual disk, with 2 ms added to each fsync, and all three compacted at once.

| | compaction, s | p99 before, ms | p99 during, ms | worst second's p99, ms |
|---|---|---|---|---|
| records parsed from a stream; rough | about 250 | 8.9 | not measured: the run was paused | |
| records parsed in a buffer; on a quiet machine, one run | 176 | 7.0 | 6.5 | 28.5 |

The aim was a p99 under 20 ms. The run as a whole met it, and its worst second did not. What happened in that second was not traced.

The map holds 2.1 million keys there, so the 20 million records take ten passes, and each reads all that is compacted so far. That is Kafka's method, and
its time grows with the square of the keys. Sorting the digests on disk would take one pass, and a second kind of file to make safe. It was not tried.
The map was first given 24 bytes a key and half the memory, which by arithmetic meant 29 passes.

The checkpoint's paced syncs were not used for the cleaner's files, though they exist for this purpose. They share one thread, so a checkpoint of 2,000
segments would have waited behind the cleaner 2,000 times. The cleaner syncs each 512 KB itself.

## The tools

Once the topic settings were accepted, Streams, Connect and MirrorMaker needed nothing else from the server. The first Streams test expected a restore to read one
record for each key as soon as the leader had compacted, and read 328 for 200 keys. The leader had been killed, and each replica compacts in its own time.

## Pace and memory

Each replica compacts its own copy, as far as the partition's log allows. A node has one thread for that, which takes the partitions in turn. It rests after each
512 KB for as long as that took, up to 200 ms, and syncs what it writes in pieces of that size, so a slower disk gets less work.

The map of keys takes 1/16 of `--memory`, up to 128 MiB, from the first compaction on. It holds 1.7 million keys by default, and 5.9 million at most.
An eighth of that memory is kept for partitions whose batches unpack to over 64 times their size. Four of those at a time are compacted beside the others, each with a thirty-second of it, so no ordinary partition waits for them.
More new keys than that take several passes, each of which reads all that has been compacted so far. A segment in which
nothing changes is not written again. Old segments are replaced 64 MB or so at a time, and compaction goes on
while the disk counts as full, until half of the reserve is used.

While three nodes on one disk compacted 10 million keys from 2.25 GB to 1.14 GB, which took 176 s, 2,000 publishes a second to the same
partition had a p99 of 6.5 ms, against 7.0 ms before. The worst second had 28.5 ms. That is one run of `bin/keelson bench compaction`, with 2 ms added to each fsync.

## The rules that keep replicas safe

**Deciding** is the leader's job, and [goes through the log](../docs/storage.md#what-may-be-deleted). When its own copy is due, the leader proposes
`Compact(N)`: a message may go if a later one below offset N has its key. Every replica then compacts to exactly N.
Once a replica has been without the replaced values for `delete.retention.ms`, it tells the leader. When every member has, and no member
has left within that time, the leader proposes `Purge(N)`: the tombstones below N may go.
A crash or a restore can undo a replica's compaction. If such a replica leads, it serves nothing below N until it has compacted again.
A leader that was paused and removed may hold such values too. So a compacted partition is read only within a second of a ReadIndex, which a read starts if need be.

**Compacting** (`store.compaction`) writes new segments, syncs them, and swaps them for the old ones in memory, which moves the base.
The next checkpoint makes that durable, and only then are the old files deleted. After a crash, the checkpoint names either the old files or the new.
If the last messages of a range are gone, an empty batch stands for them, so that a consumer can reach the end. A fetch gets it only if no message follows, and only when its wait is over.

**A replica that is behind the base** is sent Raft's InstallSnapshot, as it would be after retention. It then follows the log at once, and
meanwhile copies the retained data from any other replica (`RetainedDataCopier`). Until that copy is durable it
acknowledges nothing. So no commit counts on it, a move does not end, and a recovery does not choose it. A copy that a restart interrupts begins again.
Its old segments stay on the disk meanwhile, and a recovery [sets them aside](../docs/recovery.md#set-aside-files). If the disk cannot hold both, they are deleted one by one
as the copy needs their room. If there is still none, the copy waits, and the disk counts as full.

**Damage** to retained data is repaired by copying the same offsets from a peer. So is damage in a part of the Raft log that the peer has compacted.

**Replicas differ** for a while, since each compacts in its own time. A copy could get a value from a replica whose compaction was undone, and miss the tombstone because another has
already dropped it. Two marks prevent that (`CleanerMarks`). No message is left that was replaced by one below the *cleaned offset*, and no
tombstone has been dropped at or above the *purged offset*. Pieces are put together only while the highest purged offset among them is not
above the lowest cleaned offset. Otherwise the copy starts again, and takes all the retained data from one peer.

- A compacted topic refuses a batch that unpacks to more than 8 MiB, so that whatever remains of a batch can be stored again, if need be uncompressed. A longer one that was stored before the topic was compacted
  is tried in its own codec and then in Zstandard. If neither brings it within 8 MiB, or if it cannot be read, it is kept whole.

## The two parts of a log

A compacted log has two parts. From the *base* on it is an ordinary Raft log. Before the base is the *retained data*: the
batches that compaction has kept, which have offsets and no Raft index.

```
 retained data                    base   Raft log
 | a=3 . . c=1 . . . b= . d=7 . . |      | a=4  e=1  c=2  a=5 | a=6  f=1 ...
 0            ^purged      ^cleaned                              (open segment)
```

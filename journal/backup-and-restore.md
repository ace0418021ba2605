# The bucket is the backup, and a restore starts each partition from a snapshot

**The problem.** The only backup was a second cluster fed by MirrorMaker. It changed offsets, forgot producers and users, and had nine bugs.
[Tiering](archive-tiering.md) had put messages in a bucket, but no state, no compacted stream and no metadata. [The guide](../docs/backup.md) describes what was built.
The options below were weighed on paper, and only the chosen ones were built.

## A partition's state

| option | against it |
|---|---|
| in the head of an object, with later blocks replayed | This was the first plan. An idle stream's trim writes no object, and its last object expires with its producers. The replay would take 16 GB through one node for 2,000 streams. |
| one object that is overwritten | A write that timed out can land later, over a newer one. |
| **a restore point under a new name each 45 s** | One more PUT for each active partition and interval. |

A point is captured first, and written once the uploads have reached its end. So it is one exact instant, and a restore replays nothing.
A new leader cannot tell how old the last point is, and writes one within 4.5 s. That keeps the minute when a leader dies at 44 s.

## Logs that are not tiered

Compacted streams, groups, MQTT's state and the audit log share one mechanism: a chain of copies that the point lists. Uploading each whole every minute would not do for 100 GB.
Tiering them would make a coordinator's failover wait for the bucket, and the chain would never shrink. A chain is renewed beside the old one once it is twice the log's size.

Compaction sets three traps, all found by reasoning:

- A tombstone may be purged before it is copied, while the chain has the value. The chain then begins again.
- While a chain is read, a value may give way to one beyond the point's end, so that the key is in neither. The point is then captured again.
- The same goes for a batch that is settled by a marker beyond the point. So that rule goes by the point's stable offset.

## Starting again

| option | against it |
|---|---|
| the leader replays the backup through Raft | Readers would see a short log meanwhile, and tiered history needs the log's base moved anyway. |
| **every replica installs the same seed, as if from a leader of an earlier term** | A replica must not campaign until it has it. |

Topic and partition ids stay, since groups, sessions and positions name them. That also lets a missing object be looked for in the old folder under the same name, with no change to the reader.
Offsets and epochs jump as in a recovery. Clamping groups' offsets would have left out every reader that keeps its own.
The founding itself says that a restore is to come. Otherwise a consumer could be told "no such offset" in between, and go to the end.

**A wrong guess:** that the metadata's versions could begin at 0 again. An MQTT session stores one, and a restored session waited for it and got nothing.
It worked on one node, whose old version was small, and failed in `RestoreIT`. A stream's ETag had the same flaw. Versions now begin above the old ones.

**A second one:** a device with keys in three partitions was told that all below its highest restored number was saved, though another partition had ended sooner.
A batch from before a restore now vouches for nothing, and the gap begins at the lowest number that any partition expects.

A damaged point stops the restore. To fall back unasked would turn one bad read into lost messages.

## Transactions

Points are up to 45 s apart, so a transaction could have its marker in one and not even its messages in another.

| option | against it |
|---|---|
| abort all that was decided after the oldest point | It rests on clocks, and an idle partition's point is old. Compaction and groups have already forgotten what those transactions replaced. |
| count each transaction's markers in the bucket | The same need to undo. Nor does it see a transaction that is wholly lost, on which a surviving one depends. |
| **an instant at which no marker is on its way** | It needs a leader for every partition, and those partitions upload together. |

Coordinators hold new markers back for about two rounds of gossip, and still answer commits. Each partition captures a point, and confirms that it leads. Nothing needs undoing, and a transaction that read another's messages is in no cut without it.
With the cuts deleted, the simulator's checks find torn transactions (`ArchiveRunTest`).

## A stream

A deleted stream comes back under its old ids, so nothing is copied. For a retention that was cut, a second stream would have been simpler, but its readers would have had to move.
The index used to drop its roots at a trim. It now keeps them, which costs a few dozen lines of it, and undoing a trim only lowers the start.
A short retention used to expire messages before their upload, which left a gap. They now wait for it while the bucket keeps up.

## What the simulator found

- Having the controller confirm the metadata each 15 s broke the rule that an idle cluster sends only heartbeats. It now does so only after a change. Otherwise it claims the start of a round that it has led throughout.
- With a bucket slower than a reader's patience, reading ahead stopped at the first late head, and each object took two requests in turn. A reader that waits now takes it up again.

## Two clusters, one folder

A copy of a cluster's disks used to go unnoticed if the original was down meanwhile. It now leaves newer metadata, which the original finds at its first check.
A node with a wrong `--archive` marks itself in the metadata, and goes last among its partitions' replicas. A flag in heartbeats would have been quicker, but nothing here needs that.

## What it costs

`ArchiveBenchmark` ran once with a working bucket and once with one that stalled for five minutes, side by side, on a machine with twice as much work as cores.

| | working | stalled |
|---|---|---|
| PUTs in 350 s, against 569 before restore points | 1,011 | 93 |
| peak resident memory | 677 MB | 675 MB |
| publish p99 | 23 ms | 119 ms |

So memory is bounded in a stall. The latencies settle nothing: in most of the stalled run's bad seconds, the load generator was itself late by 20 to 350 ms. [On a quiet machine](archive-tiering.md#speed-on-a-machine-that-ran-nothing-else) the stall did not change the p99.

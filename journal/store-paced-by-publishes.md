# Background work goes as fast as publishes allow

**The problem.** Three constants set how long a node's data took to move: 48 MB/s into a node that catches up, about 61 MB/s for all its consumers' reads from disk,
and 4 MB/s for the scrub. For a week's 5.4 TB that is 35 hours on two replicas, and 15 days to check. A window of 128 KiB, divided among the shards, held one partition to 5 MB/s across 2 ms.

## Options

| option | verdict |
|---|---|
| a setting for each rate | The right value depends on the disk, the link and the hour. Not built. |
| copy whole segments, from any replica, past the write-ahead log | It would write a copy once, and so nearly double the rate on a capped disk. It needs a second way for entries to become durable, and a node that was only away still needs the first. Not built. |
| keep Raft's appends, and take the limits from feedback | Built. It removes three classes, and passed 400 MB/s in its first run. |

`Headroom` adjusts one `Pace` for each kind of work, by [these rules](#the-rules). A receiver answers each acknowledgment with a pause, so it need not count its senders.
The window is FAST TCP's idea: the rate of acknowledgments, times the round trip and a little more. [Another page](runs-with-shards.md#replay-and-repair) has the figures.

Replay also got reads of up to 1 MB in place of 128 KB, three threads in place of one, and a scanner that stops reading ahead at what was asked for. Their gains were not measured apart.

## Wrong guesses

- **A queue of 3 ms in the link** made publishes wait 41 ms when the simulator narrowed that link under a copy, where 35 are allowed. It is now 1 ms.
  A chunk has its place in the window while it is being read, so that time counts as part of the round trip. Otherwise a slow read would shrink the chunks.
- **The usual wait was learned slowly, from zero.** Learning stops when work begins, so it stopped at the very edge of the limit, and a model ran at 39 MB/s where about 150 were harmless.
  A late tick with all work at its slowest now resets it at once.
- **The mean wait, with 30% to spare,** would let 12 ms become 16, with the slowest publishes far over 20. It is now the root of the mean square, with the usual jitter and 15% to spare.

## The scrub

To read each byte while it is kept, a scrub must read as fast as the node writes, so that is the price. One round over everything cannot serve a stream of an hour beside one of a month.
A segment is therefore read in the hours in which its serial plus the hour's number divides by a power of two that fits its log's age. That needs no stored state. `ScrubTest` shows it at a small scale; no real terabytes were scrubbed.

## Disks by bytes

`DiskBalancer` uses the traffic balancer's survey and moves. In its model, with 2,000 streams of Zipf 1.0, this is the fullest disk over the mean, or over its largest partition if that is more:

| nodes | before | after | partitions moved |
|---|---|---|---|
| 12 | 1.43 | 1.16 | 43 |
| 30 | 1.98 | 1.20 | 89 |

Those counts include moves for traffic. A first rule compared a disk with the mean alone. It went on stripping nodes that one partition filled: 158 moves on 30 nodes, and more an hour later.

## Checkpoints

With 2,500 active logs at 12 MB/s, checkpoints ran back to back, each syncing every segment. They are now spaced by their syncs too. In one run of `StoreBenchmark`, 16 s between them
cut syncs of other files from 450 a second to 157, and bytes by 5%. A start after a crash took 3.6 s in place of 2.5. Stretching all checkpoints, or all with large drafts, made the log take more files than two tests allow.

Checkpoints [now record only changes](store-checkpoints-of-changes.md).

## A rebuild on many nodes

A lost node is in three copysets, and each got one substitute, whose disk set the time with two voters. `SpreadRepairs` shares each substitute's work with up to three idle nodes of a fitting rack.
More would gain nothing: a receiver writes each byte twice, so two surviving disks feed four. To redraw the copysets instead would give nodes more links for good.
These counts are from the model of `SpreadRepairsTest`, with three racks and 150 replicas on the lost node. No such rebuild was timed on real nodes.

| nodes | most copies onto one node: before | after | copied again later | most peers meanwhile; afterwards |
|---|---|---|---|---|
| 12 | 65 | 65, since its rack has no idle node | 0 | 8; 8 |
| 30 | 51 | 25 | 54 | 9; 8 |
| 120 | 42 | 15 | 62 | 9; 8 |

## One source for each partition

The plan was to copy a partition from both of its other replicas. It comes from its leader alone, and the aims do not need more. These are single runs of `keelson bench history`, with the data in memory.

| MB/s | aim | from leaders alone | what limits it |
|---|---|---|---|
| into one node | 400 | 585; 618 | Both peers send already, since each leads half of the partitions. |
| one partition across 2 ms | 200 | 441; 526 | not traced |
| into one node, all disks capped at 1,000 | | 319 | The receiver writes each byte twice, so it could take 500 at most. One node alone read 614. |
| the same, capped at 125 | | 54 | The receiver could take 62. One node alone read 79. |

On equal disks one reader outruns the one writer, so a second source would add nothing. To reach 400 on a disk of 1,000, the copy would gain more from being written once.
A second source would help where the leader's disk or link gives under half of what the receiver's disk takes, and yet is not slow enough to lose the leadership. It needs entries from two links to be put in order, outside Raft's appends, and was not built.

## What is left

- A compacted partition's retained data follows the same pace, but still comes in pieces of 128 KB, one for each round trip.
- A node that leads nothing has only its disk and memory to judge by.

## The rules

Catch-up, the copying of replicas, consumers' reads from disk and the scrub have no fixed rate and no setting. Each has a `Pace`, which `Headroom` adjusts every 25 ms.
It rises by 5% while it is used, and falls by 20% when any of these holds:

- The node's publishes waited over 7 ms, and 15% longer than they often do with no background work. That is by the root of their mean square, so the slowest weigh most.
- A write to the log has waited 3 ms more than twice the peers' usual sync.
- Three fifths of the store's memory are in use.

A copy goes at the slower of its two nodes' paces, and keeps about a millisecond's worth queued in their link (`CatchUpFlow`). Each partition comes from its leader,
so a node is refilled by all its peers at once, and a lost node's replicas are rebuilt on up to four nodes for each of its copysets, and then moved on to one. Where nodes hold under 1 GB, or with `--capacity 0`, they go straight to that one. A copy that a commit waits for is not paced.

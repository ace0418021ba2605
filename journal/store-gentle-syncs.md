# Syncing segments gently

**The problem.** On the development machine the referee's `slow-disk` had an affected p99 of 10.6 and 10.7 ms, against 6.3 and 6.2 before the fault.
A stream with three good disks hides a stall on any one. With one disk out, every stall on either of the others is a slow acknowledgment.

The collector was not it: each node paused 5 to 9 times in the fault, for 2 to 4 ms on average. So `perf` traced every `fdatasync` and
`pwrite` for 36 s. Of the log's 172,000 syncs, 618 took over 2 ms beyond the added delay, and **97% of that time overlapped the sync of a
segment** on the same node. A sweep writes 2 s of a busy stream at once, 5 MB or more, and its sync queued all of that ahead of the log's few kilobytes.

## Options

| | | commit |
|---|---|---|
| plain | One `fdatasync` for each 2 MB of a segment, or at the checkpoint. | before 3811a17 |
| small syncs | The same for each 256 KB. The sweep writes faster than they are made, so a sync may still find megabytes. | 3811a17, by a property |
| pieces | `sync_file_range` sends 256 KB at a time, and waits for each. Then the `fdatasync`, which has little left to do. | 3811a17 |
| paced pieces | Those, no faster than three times the rate at which the log grows. | 51d7e06, with the others by property |
| direct writes, or a device for the log | Only reasoned about. The first gives up the page cache that consumers and catch-up read from; the second asks more of every user. | |

`sync_file_range` promises nothing, and nothing relies on it. Its errors reach the `fdatasync`, whose descriptor is opened first.

## Where it makes no difference

The first trace with pieces had 82 slow syncs of 136,000 and an affected p99 of 6.9, and I took that for a general gain. **It was not.**
These disks are in memory, and are slow only while the host must supply new pages. Later, on the same machine, it presumably had none to supply (rough, alternating, the same three seeds):

| affected p99, ms | plain | pieces | small syncs |
|---|---|---|---|
| that machine, later | 7.2; 7.8; 7.2 | 7.2; 7.6; 7.3 | 8.4; 7.2; 7.0 |
| [an idle machine, its memory touched beforehand](node-bad-second.md) | 8.1; 9.0; 8.0 | 9.4; 9.0; 8.5 | 9.0; 9.0; 8.0 |
| [an idle machine, with untouched memory](node-bad-second.md) | 16.3; 17.1; 15.8 | **11.3; 10.4; 10.7** | |

So pieces help just when a device is slow to take a burst.

## On real disks

Six virtual machines of 4 cores and two for the load, with `bin/fleet`: 300 streams at Zipf 1, 17,500 messages a second, and one node's fsync at 2 s from
second 12 to the end at 45. Each node takes in about 9 MB a second. Variants alternated within a row, and the rows ran in this order.
The network is tunnelled and its hosts are shared, so p99 is about 15 ms with no fault, and drifted as high as 26. Every run passed its check of what was read.

| affected p99, ms | plain | pieces | small syncs | paced pieces |
|---|---|---|---|---|
| disks as they came, about 300 MB/s | 15.2; 14.6; 23.5 | 15.2; 15.9; 20.2 | 18.9; 20.2; 14.9 | |
| capped at 125 MiB/s | 14.9; 14.0; 15.6 | 15.2; 14.9; 23.5 | 14.9; 14.6; 27.9 | |
| capped at 60 MiB/s | 59.6; 60.9; 59.6 | 52.3; 55.8; 57.1 | | |
| capped at 60 MiB/s | 60.9; 66.4; 67.9 | | | **24.5; 24.5; 17.7** |

I had expected pieces to win at 125, and nothing showed. At 60 everything missed the aim threefold, though the volume was far from busy on average.
Our reading is that a cap hands out bytes by the period: a burst spends them, in pieces or not, and the log waits for the next period.
Pacing was built on that guess, and took away most of the wait. Two of its three runs still missed 20 ms; their medians were 11.5 ms, against 8.5 in the third.

Two paced runs and one plain run in the last row also had stalls of 0.3 to 1.3 s, and one of the paced a p99 of 555 ms before its fault. Those of the paced runs fell
on one load machine's clients and hardly on the other's, and in one a single peer lost a node's heartbeats. So we blame the network, but did not prove it.

## What pacing costs

It must not let the log outgrow its checkpoints. So a file gets half a second at most, and when a checkpoint falls behind, as in a catch-up,
there is no pace and segments are synced together, as before. A burst in such a hurry can still hold up the log.

Plain and paced were also run alternately on an idle machine whose disks need no such care, at 51d7e06, with the same seed in each pair:

| | plain | paced |
|---|---|---|
| the referee's `slow-disk`, for 18 s: affected p99 | 8.0; 9.1; 8.2 | 8.8†; 9.2†; 8.3 |
| its worst second | 9.9; 11.4; 9.4 | 10.3†; 11.8†; 11.2 |
| catching up | 6.9; 7.7; 7.8 | 7.4†; 7.7†; 7.8 |
| messages a CPU-second | 5,615; 5,463; 5,506 | 5,237†; 5,674†; 5,465 |
| 100,000 a second on 12 nodes, one slow: affected p99 | 11.0; 11.7; 10.8 | 10.8; 9.7; 10.5 |
| one stream at 50,000 a second: p99 | 54.6; 50.1; 100 | 145; 57.1; 96 |

† The cores waited 30 s or more for the host in these runs, against 5 s at most in the others.

So there it gains nothing, and may cost a few tenths of a millisecond. The hot stream looked worse, so 1fa3482 and 8e86705 were run against each other
on a further machine: 22.5; 10.1; 23.5; 70.9 against 14.0; 11.5; 39.5; 53.5, with 27,300 to 29,000 messages a CPU-second against 26,900 to 27,500.
That load is at one loop's limit, and those runs cannot tell the two apart, but for perhaps 2% of CPU.

**Choice: paced pieces.** They help on a modest volume, which is what many users will have. The other variants were removed in 8e86705.

## Deleting a segment

Retention deletes files of 128 MB, so that was tried too, in C, on ext4 over a loop device (rough). Mounted with `discard`, each deletion
held up a small write and sync for 9 to 20 ms. Without it, or when the file was first cut down 4 MB at a time, the longest was about 1 ms.
The store was left alone, and the guide says to mount without `discard`.

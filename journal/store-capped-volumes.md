# Volumes with caps

**The problem.** Network volumes are sold with caps, commonly 125 MiB/s and 3,000 operations a second. On 24 nodes, 350,000 messages a second
make each disk write about 105 MiB/s, which fits on average. But a volume that has reached a cap holds back everything, the log's syncs included,
and the store reached both. `/proc/diskstats`, read each second, showed how.

The machines were virtual, with 8 cores, on hosts that took 5 to 9% of the median machine's time and up to 38% of the worst one's. So p99 is high in every column, and differs between
runs of one build. The disks' own figures are the better evidence. Each column is one run, with one disk at 2 s; that disk is left out of the disks' rows.

## Bytes: segments were written in bursts

Segments went to the device at [three times the log's rate](store-gentle-syncs.md). With the log at 55 MB/s that asks for 220 MB/s, and then for 55 until the next checkpoint.

| 24 nodes, 2 ms added to each fsync | three times | 1.2 times |
|---|---|---|
| MiB written in a second: 5th percentile, median, 95th | 61, 111, 132 | 76, 110, 121 |
| seconds with 120 MiB or more | 31% | 6% |
| the log's syncs that took over 20 ms, warm-up included | 0.44% | 0.08% |
| p99 on the slow node's streams | 169 ms | 30 ms |
| the median machine's stolen time | 8% | 5% |

**Our first attempt made it worse.** It only lowered the pace, and on six nodes p99 went from 71 to 419 ms. Every checkpoint ran late, and then synced all
that was left at once. A sync sends a file up to its present end, beyond what its checkpoint needs, but the next checkpoint did not know that, and spent
its pace on clean pages. The spare two thirds had hidden this. Now:

- Each sync tells the later ones how far it got.
- Time that goes in a sync or in oversleeping is made up, to 25 ms, so the pace asked for is the pace kept.
- A late checkpoint speeds up gradually. It drops the pace only when the log has grown by twice the usual distance, or by 256 MB.

The simulated disk has no pace, so no test holds these three.

## Operations: a quick disk was synced too often

Every earlier run had added 2 ms to each fsync, which kept the log under a thousand syncs a second. These disks sync in under half a millisecond, and count a write and a flush
as two operations. Without the added delay the log took all 3,000, and waited out the rest of each period.

| 32 nodes, nothing added to an fsync | no gap | syncs start 1 ms apart |
|---|---|---|
| operations a second: the median node, the busiest | 2,989, 2,995 | 2,196, 2,492 |
| the log's syncs that took over 20 ms | 1.1% | 0.005% |
| p50 and p99 over all streams | 16.2, 74 ms | 10.8, 37 ms |
| p99 on the slow node's streams | 92 ms | 41 ms |

The second build also finds [sick nodes](peer-sick-nodes.md), and found three.

**The price:** on a quick disk with no cap, a publish that follows another waits up to a millisecond more, and one producer that waits for each answer gets 1,000 a second at most.
Two other ways were only reasoned about. A gap that comes on after a stall must try going without from time to time, and each try is a stall. A setting would have to be found by each user, the hard way.

## What is left

- **A log that is still growing writes each byte three times**, since new files are filled with zeros first. That is the likely reason why, at the load of 24 nodes,
  disks reached the cap while the load rose and just after, and some healthy ones were called slow for a while.
- **A node near its cap catches up slowly.** It has only what the cap leaves, about 20 MiB/s on 24 nodes, and writes what it missed twice. No run waited for the end of that.

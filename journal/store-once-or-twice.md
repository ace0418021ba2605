# Large batches: written once, or twice

**The problem.** Every entry goes to the write-ahead log, and later to its segment. For producers that batch, the log's threads take 9 to 13% of the CPU,
and the disk carries each byte twice. [An earlier model](store-throughput.md#two-trade-offs), with no node around it, had found writing once better.

## The two designs

Commit e2a673d has both in a real node, and c37993f removes the second.

- **Twice.** One write and one sync of the log cover all partitions. Segments are written later, and synced by a checkpoint.
- **Once** (`-Dkeelson.once.bytes=16384`). A large entry gets its place in a segment as it is appended. The log's thread writes it there, and puts only a
  reference in the log. It then syncs the log and all those segments side by side. A flush only adds to the index, and a start follows the references.

Three nodes with default settings kept their data in memory, with 2 ms added to each fsync. Eight of Kafka's `ProducerPerformance` wrote 1 KB messages in batches
of 128 KB to 48 partitions, with a retention of 2 s. In the mix they were held to 160,000 a second in all, beside 3,000 single publishes a second to 30 other streams.
Each figure is one run of 7 or 8 s on an idle machine of 32 cores, after only 8 s of warm-up.

| | twice | once |
|---|---|---|
| batches alone: messages a second | 1,047,000 | 757,000 |
| messages a CPU-second | 71,200 | 66,300 |
| fsyncs a second on each node | 432 | 1,281 |
| the mix: the small publishes' p50 and p99, ms | 4.8, 7.6 | 9.7, 139 |
| their p99 in the median second | 7.0 | 14.3 |
| fsyncs a second on each node | 857 | 1,780 |

**Choice: twice.** Writing once saved no CPU, because the dear write is the segment's, which takes new pages, and both designs make it. It moved that write, and a
sync for each partition, in front of every acknowledgment. A thread for each partition might hide some of that wait, but not the operations, which
[a capped volume](store-capped-volumes.md) counts.

The prototype was also less safe. Damage to a segment could end the log as if it were a tear, and with the prototype on, `StoreModelTest` and `LastWriteTest` fail. That was not mended, since it had lost.

**What this does not show:** a disk that is limited by bytes a second. There writing once would still carry more.

## Where the CPU goes

From one rough profile of the first load, without retention, in percent of the nodes' CPU:

| | |
|---|---|
| the JIT compiler, early in the run | 8; in another profile about 30 |
| writing segments, most of it the kernel taking pages | 21 |
| sockets | 12 |
| the log: laying out sectors, and writing them | 7, and 4 |
| the shards' sleeping and waking | 7 |
| the collector | 5 |
| reading segments for followers that had fallen behind | 4 |
| checkpoints' drafts | 2 |

## Wrong guesses, and what was left

- We thought that flushes started on too few threads. Starting them on five to eight gave the table's 1,047,000 and 71,200, against 1,121,000 and 80,000 without, so that was dropped. Both columns above have it.
- Copying all of a frame's sectors before taking their checksums saved 7% of 0.22 µs a KB, in a loop of its own, and was dropped too.
- **A checkpoint stops flushing while its drafts are written.** At this rate they hold tens of megabytes of entries, twice. In one trace that took 185 ms, in which the memory filled. That is the likely reason why followers
  fall behind. A checkpoint that fixed its position first, and then flushed up to there, would hold next to no entries. That has not been built.
- On a host that was slow to supply new pages, the same load without retention ran at 90,000 to 190,000 a second. In the slower run 38% of the CPU went in clearing pages.

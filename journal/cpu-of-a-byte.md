# What a byte costs in CPU

**The problem.** Large batches took 58,000 to 65,000 messages a CPU-second, where Kafka with no fsync takes 108,000, and nobody had profiled that. The fixes after 0.6.0 [had cost 5.5%](cost-of-the-fixes-after-0.6.0.md) at light load.
And the peak's aim of 21,000 stood at 15,500. **Batches gained about a seventh, reckoned from the parts, and both aims are missed.** This page says why.

The load is [Batches](../docs/performance.md#the-loads): ten million messages of 1 KB, on three nodes with default settings. *Quiet* runs had a machine of 32 EPYC cores to themselves, with at most 2% stolen.
*Noisy* runs were on one that hands freed memory back to its host, and had 5 to 23% stolen. They show shares, and settle no rate. Profiles are async-profiler's, with the kernel's stacks.

## What a byte meets

| step | leader | each follower |
|---|---|---|
| in | `recv`; a copy to put the request together; the batch's CRC; a copy behind the producer's key; another if its shard is on another thread | `recv`; a copy to put the frame together; the frame's CRC; a copy for another thread |
| append | the CRC of its content; a copy into the log's memory | the same |
| out, twice | a copy into the frame; its CRC; a copy off the heap; `send` | |
| the log | a copy into sectors; their CRCs; `pwrite` over old pages | the same |
| the segment | a copy; the entry's CRC; a copy into a block; its CRC; `pwrite` to new pages | the same |

That is 23 copies and 17 checksums in Java, and 11 copies in the kernel. A pass takes 25 ns a KB in the cache, and 50 to 70 from memory. Page faults in the process are few, about one for 200 messages.

| µs a message, roughly: quiet, after the first four changes below | Keelson | Kafka, the same hour |
|---|---|---|
| the kernel: segments 1.8, the log 0.8, sockets 2.0, wake-ups and files 1.2, reads for followers 0.5 | 6.3 | 4.7 |
| copies in Java | 2.5 | |
| checksums: frames 0.4, segments 0.4, sectors 0.3, content 0.3, the batch 0.15 | 1.6 | |
| the compilers and the collector | 1.3 | |
| other Java: turns, Raft, flushes, reads, the control loop | 4.0 | |
| all | 15.7 | 9.2 |

**The limit** of this design is the kernel's 4.6 µs for sockets, log and segments, and 2.2 for one copy into each of the three layouts and the checksums that guard them: about 145,000 a CPU-second.
Kafka's 108,000 would leave 2.4 µs for everything else, of which the compilers alone take one in a run this short.

**Packing was the wrong suspect.** Its tries and samples took 1.1%, and its blocks' own copy and checksum 2%.
The surprise was that **followers are mostly served from segments**: the nodes read 15 GB back for the 24 GB that they sent. The log's memory holds 60 ms at this rate. A follower that once falls out of it is caught up
at the pace that publishes allow, which under saturation is next to none. That costs a tenth of all CPU. With `--memory 3g` they read 4 GB, and a CPU-second carried 69,900 against 64,300.

## What each change gains

| change | by itself |
|---|---|
| Long messages change threads in reused buffers (`BufferPool`), and frames stay under a region of the heap | the collector's threads fell from 2.7 s to 1.0 to 1.7. The copies got no cheaper: the last reader's core still has the lines. |
| A busy connection keeps the buffer in which it puts requests together | clearing new ones fell from 1.3% (noisy) to 0.5% |
| Segments are written back in pieces of 2 ms of their growth, where that exceeds 256 KB, and with one `open` fewer | that thread fell from 6.4 s to 3.8 |
| No sample in the longest pause of packing, and no check of a block that is not kept | 0.6% before (noisy); not timed apart |
| **Those four together, quiet** | 60,500; 61,900 to 63,900; 63,000; 64,300 |
| A read of segments reuses its window, and reads ahead by whole entries | in a loop of its own, 733 to 513 ns a KB for one batch of 128 KB, and 340 to 243 for eight |
| A log that would fill its memory in half a second caches 3/8 of it, up to 64 MB | quiet, beside other switches: 64,400 to 71,600, and 62,100 to 65,600. Noisy, alone: 51,200; 51,300 to 53,000; 55,900. |

The last was timed with a switch that applied at any rate. It cut the reads by only a tenth, so most of its gain must be from fewer and longer steps of flushing. That was not traced.
It costs such a node 20 to 40 MB of room when its disk stalls, which is under 0.1 s.
All changes together had only one run, a shorter one on the noisy machine: 56,800, against 51,200 without the last two. JSON events at 60,000 a second still kept about a quarter of their bytes.

## What was tried, and not kept

One quiet run each, against 64,300. The commit "Add switches for trials of followers that fall behind large batches" has them, and the next removes them.

| | a CPU-second | read back, GB | why not |
|---|---|---|---|
| at most three threads for shards; two | 68,200; 70,400 | 15 | Each burst of batches looks like a backlog, so a node keeps eight threads for two cores of work. The rate was the same, but the waits of small publishes beside batches were not measured. **This is the next thing to try.** |
| a leader waits while its store lacks room to grant credit | 63,200 | 12 | no gain |
| catch-up at 1.5 times the growth, and no pace once in memory | 64,400 | 13 | no gain |
| four flush threads from the start | 62,100 | 13 | no gain |
| all of these, with three threads | 69,600 | 8 | no more than the threads give |
| ten times the thresholds for the optimizing compiler; the quick compiler alone | 56,400; 60,100 | | against 63,500 |
| laying out all of a frame's sectors before their checksums | | | 220 ns a KB either way, in a loop. One copy and one checksum would take 85, but that is a new format for 2.5%. |

Not built, at about 1% each: frames that change threads without a copy, frames built off the heap, blocks laid out in place, and a block's checksum derived from its entry's.

## The fixes, at light load

Both builds ran a shortened `slow-disk` on the noisy machine, and were profiled for 25 s around the fault. They carried 2,920 and 2,893 messages a CPU-second.

| what had grown, % of all CPU | |
|---|---|
| the compilers | 0.8 |
| a stream in each answer to a fetch | 0.4 |
| ticks of partitions that have a spare: the roster, and the choice of voters | 0.4 |
| the checksum of each batch's content | 0.3 |
| packing's samples | none seen |

So the profiles show 2%, and not 5.5. The stream is now a loop. And since [the compiler sets no traps](peak-bottlenecks.md), each lambda that captures is allocated by a call into the JVM.
Those of each sync and each fetch took 1.0%, and are now classes. The rest of light load is packets and syncs, which [buy its short wait](light-load.md): sending 20%, the log's syncs 12%, sleeping and waking 10%.

## The peak

Nothing here was aimed at it, since one noisy profile (15% stolen, 150,000 a second, all changes but the last) showed nothing large to remove. It is as [the last one](flat-path.md#what-is-left) was.

| | % of the nodes' CPU |
|---|---|
| the kernel's sockets: answers 17, frames 4, reads 6, epoll 3 | 30 |
| peers' messages in Java | 15 |
| a request, up to its append | 12 |
| commits and answers 3, after a sync 2, sending entries 2, fetches 3, ticks 2, the rest of the shards 12 | 24 |
| segments and checkpoints 8, the log 5 | 13 |
| the control loop, the compilers and the collector | 6 |

The aim needs 26% less. The kernel has 41%, all copies and checksums about 5%, and no method of Keelson's has 1%: they are cache misses, spread over the eight visits that a message makes to its partition.
Two look like contended lines, and were not tried: a thread's clock, which lies beside the flags that other threads read to wake it (0.9%), and the log's positions in `canTake` (0.6%).

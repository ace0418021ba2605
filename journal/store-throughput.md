# The store at 350 MB/s of small entries, and 1.5 GB/s of large ones

**The problem.** For three nodes to carry 350,000 publishes a second, each store must take 350 MB/s of 1 KB entries over 2,000 logs.
Producers that batch ask for 1.5 GB/s of 128 KB entries over 48. The rest of the node could not drive either, so `StoreBenchmark` did:
the real loop and store, on tmpfs with 2 ms added to each sync, six cores, and the default 160 MB of store memory.

    StoreBenchmark FOLDER 2000 350000 4 2
    StoreBenchmark FOLDER 48 12000 3 2        # with -DentryBytes=131072

The machine was busy with other work, and the CPU figures for one build differed by half between runs, so **times are rough**. Counts are not.

## The bottlenecks, in the order found

1. **Checkpoints wrote almost as much as the log.** The store wrote 3.0 bytes for each byte given. A checkpoint holds, in both
   copies, every entry that is not yet in a segment, and came every 64 MB. Its writing held up the flush, which made the next one larger.
   Now the distance to the next is 16 times the last one's cost (its drafts, and 32 KB for each segment that it syncs), from 64 to 512 MB.
   Below 16 MB/s nothing changes.
2. **One flush thread**, which waited for the loop after each 32 logs, and paused 2 ms until half the memory was gone. Now steps lengthen, pauses
   stop and up to four threads join as the backlog grows. Every disk thread starts with its first job.
3. **A quarter of the large entries spanned two 512 KB chunks of memory**, and were copied to the heap at every use, on the loop too. Chunks are now 2 or 4 MB.
4. **Garbage and cache misses.** The flush made four objects for each entry and now makes one. A tail's four arrays are one, and a
   sync no longer looks into the logs whose entries it cannot have reached.
5. **With 1 GB of memory it collapsed again**, to waits of 2 s and 3.1 bytes a byte: a longer flush leaves more behind it for the checkpoint.
   Now a checkpoint waits for a flush that leaves little, and a flush starts at 64 MB at the latest.
6. **Both of the log's threads waited for a sync at each change of file**, and for two more when no spare file was ready. The first now
   happens outside their lock, and up to eight new files share the others.
7. **Reading large entries read every byte twice**, since each 256 KB window cut off the second entry. A large entry now has its own window.

8. **Under overload, flushing still stopped for 120 ms at each checkpoint.** The wait of step 5 had counted only durable entries, and the
   drafts held up to 120 MB of others. Counting those first cut the rate to 650 MB/s: the checkpoint now began with appends already
   held back, saw no growth, and synced at its gentle pace. It now hurries when the log is near its limit.
9. **What is left is the log's lock.** One thread at a time lays out sectors and writes them, at 0.3 to 0.6 µs a KB.

Retention alone could also start a checkpoint after every flush. That was seen by reading, not measured, and it is now limited by time.

## Results

One run before, and the range of the runs after. CPU is for the whole process and includes the benchmark's own work on the loop.

| | before | after |
|---|---|---|
| 1 KB over 2,000 logs, 358 MB/s offered: taken (MB/s) | 305, with no room left | 358, with 76 MB of room or more |
| until durable, p99 (ms) | 1,610 | 6 to 21 |
| bytes written, and bytes of garbage, for each KB | 3,060; 926 | 2,250; 400 |
| syncs of segments for each 1,000 entries | 5.4 | 4.2 |
| CPU for each entry (µs), and of which the loop | 5.3; 1.3 | 3.5; 0.9 in the next run, up to 6.1; 2.0 on a busier machine |
| 128 KB over 48 logs, saturated: taken (MB/s) | 562 | 1,350 to 1,760; the last build took 1,750 on a machine with a load of 16, and 1,420 at 40 |
| bytes written, and bytes of garbage, for each KB | 2,987; 1,016 | 2,130 to 2,370; 80 |
| reading those back: bytes read, and of garbage, for each KB | 2,044; 2,052 | 1,040; 1,047 |

Three runs with large entries, made before step 8, reached only 790 to 1,010 MB/s: one with two logs (below), one with 512 MB of memory,
and one with 1,180 MB/s offered. The flush's CPU was up to four times the usual in them. We suspect that the host was slow to supply new pages, but did not show it.

With 250 logs and 44,000 entries a second, a 24th of the cluster's peak, the store writes 2,210 bytes for each KB against 2,190 before, and
makes 1.4 syncs of segments for each 1,000 entries against 4.1. On ext4 over a loop device that was 2,160 device writes a second against 2,260.
**While the log grows to its new length it is worse:** filling the extra files took the device from 106 to 146 MB/s for those 5 s. That happens once after each start.

## Two trade-offs

The commit "Add prototypes of several write-ahead logs, and of writing large entries once" has both, and a later one removes them. One run each, before step 8.

**One log or several.** The prototype divided the logs and the memory among whole stores on one loop.

| | 1 | 2 | 4 |
|---|---|---|---|
| 1 KB at 358 MB/s: p99 (ms); CPU for each entry (µs) | 11.9; 5.3 | 22.3; 5.7 | 13.6; 5.8 |
| syncs of the log a second | 700 | 1,600 | 3,300 |
| 128 KB, 1,835 MB/s offered: taken | 1,528 | 786 | 1,835 |
| 250 logs at 45 MB/s on ext4: device writes a second | 2,160 | | 6,870 |

Several logs lift the limit of the lock, and triple the operations, far beyond a volume's 3,000 a second. **One log stays.**

**Large entries twice or once.** The prototype had a thread for each of 48 logs, which appended to that log's file and synced it. It had no loop, index,
checkpoint or recovery, all in its favour.

| | twice | once |
|---|---|---|
| tmpfs, 1,835 MB/s offered: taken; CPU for each KB (µs) | 1,528; 1.7 | 1,825; 1.1 |
| syncs a second there | under 300 | 11,800 |
| ext4 at 52 MB/s: written to the device (MB/s) | 113 | 65 |
| device writes, and flushes, a second | 1,160; 480 | 1,150; 730 |
| until durable, p50 and p99 (ms) | 2.9; 4.0 | 3.3; 5.0 |

**Once is better for large entries**: on a volume capped at 125 MiB/s it would carry about 105 MB/s where we carry 60, and be near the cap on operations
too. It gains nothing for small entries, which are the load that Keelson is built for. It would also make durability a matter of many files: recovery
would have to order segments against the log's truncations, and tell damage from a tear in each. **We still write twice**, and that is a known cost for producers that batch.

## Wrong guesses, and what was left

- We suspected the loop, the lock around the log's writes and the scrubber first. None was the first limit; the checkpoint's copy of unflushed entries,
  which nobody had suspected, was. The scrubber reads 4 MB/s whatever the load, and was left alone.
- The first rule for spacing checkpoints went by cost alone, and a story test showed a lightly loaded store keeping 29 log files. Hence the rule's 4 s.
- Opening and closing files is a quarter of the flush's CPU with 2,000 logs. Keeping 4,000 open would compete with clients for descriptors, and was not tried.
- The price of the spacing is a longer start after a crash at the peak: 2.7 to 5.5 s here. Before, it was 4.0 s, with the store overloaded.

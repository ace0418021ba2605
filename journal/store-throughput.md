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

Retention alone could also start a checkpoint after every flush. That was seen by reading, not measured, and it is now limited by time.

## Wrong guesses, and what was left

- We suspected the loop, the lock around the log's writes and the scrubber first. None was the limit; the checkpoint's copy of unflushed entries,
  which nobody had suspected, was. The scrubber reads 4 MB/s whatever the load, and was left alone.
- The first rule for spacing checkpoints went by cost alone, and a story test showed a lightly loaded store keeping 29 log files. Hence the rule's 4 s.
- Opening and closing files is a quarter of the flush's CPU with 2,000 logs. Keeping 4,000 open would compete with clients for descriptors, and was not tried.
- The price of the spacing is a longer start after a crash at the peak: 2.7 to 4.6 s here. Before, it was 4.0 s, with the store overloaded.

# One log, sweeps and checkpoints

**The problem.** 150 to 500 streams on a node must share each fsync, memory must stay bounded behind a
stalled disk, and a start must not take longer as data grows. `docs/storage.md` says what was built.

**Choices made by argument, not measured.**

- *A checkpoint is an exact cut.* Recording each stream at its own moment would spread the work, but replay
  must then skip and merge, and a log damaged inside that window could yield a stream that never existed.
  Only the snapshots are spread over cycles; the cut copies references, and a disk thread writes the bytes.
- *Snapshots are taken after a sweep*, so they cover all segments, and damage there cannot stop a start.
- *A start rewrites what it recovered.* After a failed fsync the pages are readable and marked clean, so
  syncing them again proves nothing. It also lets each run have its own salt, which keeps out stale frames.
- *Two copies of the checkpoint.* With one, a flipped bit would cost every replica on the node.
- *Indexes are never synced*, which halves a checkpoint's syncs. Their slots are checksummed and derivable.

**Measured** with `StoreBenchmark`: 1 KB entries, 2 ms added to each sync, 192 MB of memory. The machine
was busy with other work (load 20 to 30 on 32 cores), so these are rough. CPU is for the whole process; in
one profile at 9,000 a second, 13 of its 21 points were the loop, which the benchmark wakes 3,000 times a second.

| folder | logs | entries/s | until durable: p50, p99, max (ms) | CPU | restart after a crash |
|---|---|---|---|---|---|
| tmpfs | 150 | 9,000 | 3.4, 4.6, 9.3 | 21% | 336 ms, 183 MB stored |
| ext4 | 150 | 9,000 | 4.2, 9.5, 22.8 | 27% | 351 ms, 183 MB |
| tmpfs | 500 | 100,000 | 3.8, 8.2, 25.9 | 52% | 468 ms, 2,038 MB |
| ext4 | 500 | 100,000 | 5.3, 14.3, 53.3 | 69% | 861 ms, 1,529 MB |

An earlier run of the last row restarted in 1,328 ms. Restarts were in a warm JVM, with a warm page cache.

**Wrong guesses.** Timing each task on the loop showed that taking a new 512 KB chunk cost about 2 ms of
page faults, every 54 ms while memory grew. That is just when a stalled leader must stay quick, so chunks are
now made ahead on a thread that touches no file. Releasing memory walked every entry, in tasks of 1.1 to
1.5 ms; it now moves one cursor. Two tasks still visit every log in one cycle. Timed much later, roughly, with
`StoreBenchmark FOLDER LOGS 20000 20 2`, and leaving out their first runs: with 150 logs a release took 0.2 to 0.5 ms and a checkpoint's cut 0.2 to
0.6 ms; with 2,000 logs, 1.2 to 2.6 ms and 2.8 to 6.1 ms. They were left as they are.

## What the tests found

| found by | bug | fix |
|---|---|---|
| model, seed 593 | With no spare ready, a log file grew. Cut short above its nominal size, it passed for a torn tail: durable data was lost under the same incarnation. | The log's thread makes a sparse file instead. |
| model, seed 1152 | False damage. Our reading: index slots from before a crash outlived entries that had since been written differently. | Segments of an earlier start never grow. |
| model, seed 1515 | A log file came back short with no damage done. Our reading: a start had reused one whose zeros a failed fsync had dropped. | A start reuses no log file. |
| fuzzer | A forged file number, and a forged segment serial, each under a matching checksum. | Both are checked. |

The seeds are those of the test as it then was. To test the tests, twelve bugs were planted one at a time:

| planted | first caught by |
|---|---|
| rule 2: truncation leaves the durable index | seed 0 |
| rule 2: a completion vouches for later entries | seed 0, and a story |
| rule 4: truncation is not logged | seed 0 |
| rule 4: a frame's position is not checked | seed 18 |
| rule 5: a start does not sync its segments | seed 1, and a story |
| rule 5: a checkpoint is not synced | seed 0, and six stories |
| rule 8: the stored commit index runs ahead | seed 0 |
| rule 8: a checkpoint does not wait for the log | seed 10 |
| damage is taken for a tear | seed 15, and a story |
| a checkpoint does not sync segments | seed 1 |
| the folder is not synced before the rename | nothing at first; then seed 104, and a story |
| work goes on after a failed sync | nothing at first; then seed 282 |

The last two were caught after `CheckpointTest` was added, and early syncs were made to happen at simulated sizes too.

After these fixes the model test passed seeds 0 to 19,999 (before the last, which only adds a check), and
`bin/fuzz store.RecoveryFuzzTest` ran 817,514 inputs in 10 minutes without a failure.

## The steps, with their thresholds

1. The partition's [shard](../docs/architecture.md#threads) copies it once, into off-heap chunks that are both the log's write buffer and the cache of
   every partition's newest entries. Several shards may do so at once, each into room that it has reserved.
2. One of the log's four threads takes all that lies before the first entry still being copied, and makes one write and one
   `fdatasync`. Their syncs overlap, and each counts only once the earlier ones have returned. They start about a millisecond
   apart, and on average 0.8 at least, to stay within [a volume's cap on operations](store-capped-volumes.md).
3. Every 2 s, or as soon as new entries fill an eighth of the store's memory or a checkpoint is due, a *flush* copies committed entries to their partitions' segments and
   frees the oldest memory. It waits for no sync. An entry that is still uncommitted moves to the heap, and so do the few entries of a partition that has never had a message, which takes no file. After a large write it records the commit in the log, so that a start need not hold those entries in memory.
   One thread does this, with pauses. When flushing falls behind, the pauses go and up to seven more threads join in.
4. Every 64 MB of log, or every minute, a *checkpoint* takes each changed partition's snapshot, drops the segments
   that [may be deleted](../docs/storage.md#what-may-be-deleted), syncs the segments one by one, and records the store at one position of the log. Then the
   log's older files are reused and dropped segments are deleted.
   A segment goes to the device in pieces of 256 KB, at 1.2 times the rate at which the log grows, so that the log's
   own syncs [do not wait behind it](store-gentle-syncs.md). A busy one is synced early, at each 2 MB. A checkpoint that is late drops the pace, but still [queues only 10 ms of the log's growth](store-near-the-cap.md) at a time.
   A node that writes 64 MB in under 4 s, or would sync over 128 segments a second, [spaces its checkpoints](store-throughput.md) by what they cost, up to 512 MB apart.
   Its log then takes 1 to 2 GB of the disk, and a start after a crash takes a few seconds.
   A checkpoint writes only the notes, producers and segments that have changed. It is whole once its files are three times the state, and also hourly, on a full disk, at a start or a stop, and below feature level 5.
   Flushes and checkpoints [pass over idle partitions](store-checkpoints-of-changes.md) (`LogChanges`).
5. A start reads the checkpoint and the log after it, and writes a new checkpoint before it uses anything. It cuts each partition's last segment
   back to what the checkpoint knows of, and goes on in it. It begins a new segment only if that one is damaged or has a second name, or had been closed.

A scrub reads each segment within the time for which its partition keeps messages, and at least weekly, so damage is found without a reader.
It reads 4 MB/s, or up to 2.5 times what the node takes in if that is more. Messages that are kept for under an hour may go unread. Each start begins it at a random
segment. One that is short or missing is found at start. One case costs more: a
start writes segments that the next checkpoint covers with snapshots, moments later. If the node stops
before that *and* those segments are damaged, the partition is cut there and the incarnation is renewed.

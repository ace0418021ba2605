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

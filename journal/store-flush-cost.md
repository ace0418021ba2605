# What flushing costs with thousands of logs

**The problem.** At 150,000 small publishes a second over 2,000 streams, with a retention of 5 s, a profile of three nodes put 13% of their CPU in
flushes and files. They made 29,000 opens and 9,000 unlinks a second, and wrote 4.5 messages with each `pwrite`. Each sync and each
deletion of a segment also woke the control loop.

## What changed

- **A flush waits for more.** It began at 64 MB however large the memory, which gave a log 32 KB. It now waits for the distance between
  checkpoints, which already grows with the number of logs, up to an eighth of the memory. With `--memory 8g` that is 256 MB. The price is about 300 MB
  less room at the worst moment. Up to `--memory 2g`, flushes start as they did.
  A simulated node at 1/256 of `--memory 8g`, writing a quarter of its store's memory each second, had its disk frozen just before a flush ended.
  It handed off in 1.7 s with 35% of the room left, against 47% before, and no publish waited over 10 ms.
- **A segment's first 256 KB have no index**, since they are quick to scan. So most short-lived segments are one file, not two.
  The price is that damage there hides the rest of those 256 KB until it is repaired, where it hid 32 KB. The other slots are where they
  were, and an earlier release rebuilds the empty ones as it would damaged ones.
- **The maintenance thread goes from file to file by itself** (`SegmentSyncer`). The control loop hears once for each checkpoint.
- **A segment that has grown by 256 KB at most is only synced.** Sending it ahead took a second descriptor and a second wait, for the same one write.

## Results

All three nodes together, by `perf`. The first column is scaled up from 150,000 a second, on another machine.

    bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate 200000 \
        --topic-setting retention.ms=5000 --warmup 13 --seconds 10 -- --memory 8g

| calls a second | before | after |
|---|---|---|
| `openat` | 39,000 | 13,400 |
| `pwrite` | 44,000 | 13,700 |
| `unlink` | 12,000 | 3,800 |

One run of 14 s on an idle machine had a p99 of 12.0 ms, and 11,900 messages a CPU-second. There is no run of the old code beside it.

**The CPU fell far less than the calls.** These are from `StoreBenchmark FOLDER 2000 200000 7 2`, with `-DmemoryMb=2048 -DretainBytes=200000`, and are rough.

| ns for each KB | before | after |
|---|---|---|
| flush threads | 2,228; 2,105 | 1,885 |
| maintenance thread | 900; 880 | 873 |
| control loop | 434; 394 | 181 |

On that busy machine the p99 until durable was 13.5 and 10.6 ms before, and 35 ms after. Four other runs of the new code gave 4.7 to 4.8 ms, so these say nothing about smoothness.

On the nodes, the flush, maintenance and sync threads still took 12% of the CPU. A third of that is the kernel taking pages for segments
and freeing them again, and a sixth is copying entries that have left the processor's cache. Neither depends on the size of a write.
The shards' part in flushes and checkpoints is 0.6%.

## Wrong guesses, and what was left

- We took opening and closing for most of the cost. `openat` itself was 1.5 of the 13 points.
- Touching 32 entries ahead of the copy, so that their cache misses overlap, saved 8% of the flush threads' time. That did not pay for its code.
- Using segment files again, as the log's are, would save the pages. It would help only while expired segments are still cached, and would keep deleted messages on the disk. It was not built.
- The second write of each sync, to `wal-end`, was 0.13% of the CPU at light load. A rarer write would miss a log that was put back by just a moment, so it stays.

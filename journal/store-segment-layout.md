# Segments for each stream, or one shared sorted log

**The problem.** A checkpoint must sync every segment that has grown: 150 syncs every 7 s. If each sweep
instead appended all streams' entries, sorted by stream, to one shared file, it would need one or two.

## First, the files alone

Commit fb29d23 has both layouts in `SegmentLayoutBenchmark`, and 6602558 removes it.
"Own" is the store's real segment code. "Shared" is a prototype of the file layout alone, never wired into
the store, and it keeps its table of runs in memory, in its favour. Both took two minutes of a node's
traffic as fast as they could: 60 sweeps of 18,000 entries of 1 KB over 150 streams, Zipf near 0.6, a
checkpoint every fourth sweep. Files were on ext4 with 2 ms added to each sync. Three alternating runs, on a
machine busy with other work (load about 20 on 32 cores), so the times are rough.

| | own | shared |
|---|---|---|
| syncs | 2,250 | 21 |
| writing, elapsed (ms) | 7,581; 7,504; 7,478 | 1,091; 1,068; 1,252 |
| writing, CPU (ms) | 2,530; 2,480; 2,420 | 770; 780; 850 |
| replaying 20 middling streams, not in the page cache (ms) | 107; 123; 138 | 173; 204; 229 |
| freeing the space of every other stream (ms) | 201; 240; 265 | 1,932; 2,254; 2,257 |

We kept segments, but that prototype had served no consumer, and its figures for freeing space were those of one big rewrite.

## Then, on real nodes

Commit cb68014 has both layouts behind the sweep, and eb19817 removes the sorted log. There, a sweep
appends to a shared file of 64 MB, which is synced at each 1 MB. A table says where each stream's runs are, and a file that is half
dead has its live runs copied out, at 25 MB/s at most. In its favour, the table and the indexes are in
memory, and the table is saved whole at each checkpoint; with a day's data neither would do.

    bin/compare-layouts own|sorted 500 EMPTY_FOLDER    # at cb68014

Three nodes on one ext4 disk, with 2 ms added to each fsync, each hold every stream. `keelson bench` offers 9,000
messages of 1 KB a second for 42 s, after a warm-up of 12, with live consumers. Three fifths of it is kept for 10 s, and the rest for good. A
consumer starts to replay at second 12, and one disk is frozen from 15 to 30. The replay, the catch-up and a last replay of a
quarter of the kept streams, one by one, each begin with a cold page cache. Every run passed the check of what was read.

**500 replicas a node.** Three alternating runs on an otherwise idle machine of 32 cores. Waits are those of the streams that are kept.

| | own | sorted |
|---|---|---|
| publish p99, whole run (ms) | 8.9; 8.5; 8.7 | 9.5; 10.1; 10.3 |
| p99.9 (ms) | 13.1; 14.0; 13.4 | 15.2; 17.0; 18.9 |
| p99 of the worst second (ms) | 13.7; 22.5; 14.9 | 24.0; 25.1; 26.7 |
| CPU a message, all nodes (µs) | 225; 211; 202 | 192; 188; 196 |
| of which sweeping, syncing and scrubbing | 38; 32; 28 | 17; 13; 14 |
| a node's fsyncs, other than the write-ahead log's | 7,942; 10,428; 7,780 | 669; 619; 657 |
| written to the device, all nodes (MB) | 3,267; 3,539; 3,331 | 3,564; 3,550; 3,632 |
| left on a node after retention (MB) | 269; 269; 289 | 317; 291; 326 |
| the last replay (MB/s) | 167; 165; 165 | 123; 116; 134 |
| catching up on 135,000 messages (s) | 1.4; 1.4; 1.5 | 1.4; 1.5; 1.4 |

**50 replicas a node.** Three alternating runs on a machine busy with other work (load 26 to 37), so these are
rough. That work shared the disk, so bytes written are left out, and it spoiled the waits of one run of each.

| | own | sorted |
|---|---|---|
| publish p99, whole run (ms) | 11.7; 11.2; 67.9 | 12.5; 70.9; 13.4 |
| CPU a message, all nodes (µs) | 185; 178; 141 | 185; 159; 159 |
| of which sweeping, syncing and scrubbing | 12; 12; 11 | 11; 14; 10 |
| a node's fsyncs, other than the write-ahead log's | 1,195; 1,054; 866 | 580; 517; 584 |
| left on a node after retention (MB) | 261; 268; 262 | 266; 294; 295 |
| the last replay (MB/s) | 218; 225; 214 | 177; 133; 132 |
| catching up on 135,000 messages (s) | 1.5; 1.4; 1.6 | 1.6; 2.3; 1.6 |

**Choice.** Segments for each stream. At 500 replicas the sorted log saves 9% of the CPU and over nine tenths of the
background fsyncs; at 50 it saves no CPU that we could see. But the wait comes first, and its p99 was higher in every idle
run. It also replays a quarter more slowly, and must copy to free space, which it cannot do on a full disk. A node with
thousands of active streams, or a disk that charges for each flush, would tip this the other way. Before that, we
would try fewer checkpoints, since the syncs are one for each stream for each checkpoint.

**Wrong guesses.** We expected a twelfth of the fsyncs to shorten the publishes' tail. It did not, though we
tried smaller early syncs and slower compaction first. We did not find out why; a sync of 1 MB may hold up the log's own for longer than
many of 100 KB. We also expected it to write fewer bytes, and it wrote slightly more.

`StoreModelTest` found a real bug in the sorted log: any thread that synced the folder also saved the table, so two
could race. The committed version still fails its seed 35. It passes 1,000 seeds if an early sync leaves a file marked as unsynced, so we
put that down to the simulated disk, which runs a job at once and dates its writes later.

## Where the disk threads' CPU goes

Profiles of one node of three, with 150 streams, on a busy machine, so rough. Shares are of the node's CPU.

| | 9,000 a second, ext4 | 30,000 a second, tmpfs |
|---|---|---|
| the sweep | 3.1% | 11.6% |
| of which in `pwrite` | 1.0% | 8.1%, most of it the kernel clearing new pages |
| the log's threads | 22.7% | 9.4% |
| of which in `fdatasync` and `pwrite` | 12.2% | 2.1% |
| of which the added 2 ms, and waiting for a turn | 5.3% | 3.3% |
| of which laying out sectors | 0.9% | 2.0% |

Little of it is ours to save. Three things were tried.

- *Filling log files 64 KB at a time* (kept, 9bc5d50). Linux had cached them in pieces of 512 KB, so `/proc/PID/io` showed a node
  writing 15 GB in 42 s. In a loop of one write and one sync, the smaller pieces took 52 µs of CPU in place of 54.
- *Copying an entry before reading its header*, to wait for memory once. The time only moved to the copy.
- *Queueing each turn at once*, so that the log's threads never park. Messages per CPU-second were 6,718 and 8,103, against 7,713 and
  7,564, and p50 was 4.15 and 3.97 ms against 3.89 twice.

# Segments for each stream, or one shared sorted log

**The problem.** A checkpoint must sync every segment that has grown: 150 syncs every 7 s. If each sweep
instead appended all streams' entries, sorted by stream, to one shared file, it would need one or two.

**The comparison.** Commit fb29d23 has both layouts in `SegmentLayoutBenchmark`, and 6602558 removes it.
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

**Choice.** Segments for each stream. Sharing wins on writing, by 1.4% of a core at normal load, on threads
that no publish waits for. It loses on what operators rely on: retention differs from stream to stream, and
freeing anything means rewriting the rest, which needs free space just when there is none. A node with many
thousands of active streams would tip this the other way.

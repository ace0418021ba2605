# One fsync at a time, or several overlapping

**The problem.** With one sync at a time, an entry waits for the rest of the sync under way and then for
its own: one and a half syncs on average. With N evenly staggered, it should wait 1 + 1/2N.

**What overlapping takes** (commit 10ead96, where `-Dkeelson.overlappingSyncs=N` chose N).

- Each thread has its own descriptor, because the kernel reports a failed write once to each.
- A sync counts only after all earlier ones have succeeded.
- Starts are spaced by a sync's time over N, or they would bunch.
- A frame can vouch only for what the loop has confirmed, so damage to the last few batches looks like a
  tear, where with one sync at a time only damage to the very last does.

**The store alone.** `StoreBenchmark FOLDER 150 9000 15 2` on tmpfs, two rounds, on a machine busy with
other work (load about 30 on 32 cores), so p99 is rough.

| N | syncs/s | until durable, p50 (ms) | p99 (ms) | CPU |
|---|---|---|---|---|
| 1 | 465; 468 | 3.44; 3.42 | 4.60; 4.56 | 21%; 20% |
| 2 | 893; 844 | 2.84; 2.93 | 3.56; 5.66 | 26%; 26% |
| 4 | 1,657; 1,475 | 2.52; 2.62 | 3.00; 6.55 | 31%; 30% |

A second sync buys about 0.55 ms for 5 or 6 points of a core, before counting the acknowledgments that it
doubles. An added delay overlaps perfectly, which a real device's flushes may not.

**End to end, and the choice.** Under the referee (`node-bottlenecks.md` has the runs), with the loop's
cycles 0.4 ms apart, a second sync took p50 from 5.3 to 4.6 ms and p99 from 7.5 to 6.7 ms, and cost 9% of
the messages per CPU-second (5,573 to 5,045). One run each. The wait is the number that matters most, and
the CPU has room to spare, so N is 2 (commit 41799b3).

**The setting went later.** N had been kept "because the simulator varies it". It drew 1 or 3, and most
stories used 1, so the number that ships was the one least tested, and the log had two branches that only
tests took. With 2 everywhere all tests still passed, and N is now a constant.

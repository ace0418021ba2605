# The peak's tail is mostly a wait for cores

**The aim** was a p99 under 20 ms at 250,000 and 350,000 messages a second through a slow disk, with [the peak's command](../docs/performance.md#the-loads).
**It is missed, and nothing that was tried was kept.** 350,000 was not run.

**The wrong guess** was that the collector's pauses and the work of a hand-off make the tail. Pauses make about a tenth of it.
The rest comes mostly while threads queue for the 32 cores, which three nodes share with the load generator.

A model made these runs on two virtual machines with 32 EPYC cores. *Quiet* had 0.1 to 1.3% of its time stolen. *Busy* had 2 to 19%, and a run with over 5% settles nothing. Times are in ms.
The generator also noted when each slow publish was due. A script read each thread's `schedstat` every second.
The nodes' switches and traces are in the commits "Add switches and tracing for trials at the peak" and "Trace long waits at the peak". "Remove the switches, traces and trials at the peak" takes them out.

## Where the time goes

The limit is one fsync of 2 ms and two round trips on loopback, so under 3. A p99 under 20 allows 37,500 slow publishes in the run's 15 s.

These are from the two quiet runs at 250,000 that kept the collector's settings. One had the usual inlining, and the other short slices and no wake-up for a sync's end: see below.
**The unchanged build has no usable quiet run.** It ran first on that machine and fell 8 s behind. We guess at first touches of memory, since its disk threads took three times their usual CPU.

| wait | p50 | p99 |
|---|---|---|
| since a thread last read all its publishers | 1.25 | 5.5; 5.5 |
| a turn | 1.25 | 4; 4.25 |
| a sync | 2.75 | 5.25; 4.5 |
| a follower's acknowledgment | 6 | 18.5; 17.5 |
| a commit | 5.5 to 5.75 | 17.5; 19 |
| a forwarded publish | 7.75 | 24; 27 |
| the whole publish | 8.5 to 8.7 | 31.8; 30.4 |

| publishes over 20 ms | first run | second run |
|---|---|---|
| in all | 147,500 | 119,900 |
| due from 15 before a pause until 60 after it | 16,600 | 11,500 |
| in the worst spell, 2 to 2.6 s after the fault began | 71,700 | 26,400 |

So with no pause at all, three times too many would still be slow.

| cores in the first run: running, and waiting for one | second 1 | second 5, in the hand-off | second 11 |
|---|---|---|---|
| the three nodes' shards | 14.5; 2.5 | 14.7; 3.1 | 13.0; 0.6 |
| the generator | 7.0; 3.3 | 6.8; 3.4 | 7.1; 1.6 |
| p99 of that second and its neighbours | 18 to 30 | 26 to 61 | 15 to 23 |

- 24 shard threads and 16 of the generator keep about 22 cores busy, and a shard thread has some 800 turns a second. A sound node's busiest thread runs 70% of the time, and on average its threads wait for a core for another tenth. That leaves little to clear a backlog with.
- Most tasks that took over 1 ms only write to a socket: an answer, or a frame for a peer. We take it that the thread loses its core there to the one that it has woken. If that socket is a link, no other thread can write to it meanwhile.
- In the worst spell the consumers are moving, the slow disk's first sync ends, and the generator is itself 19 to 25 late. Which of these matters most was not found.
- Until its producers have moved, the slow node's shards take as much CPU as before the fault.
- The compiler is not the cause. It takes 0.1 to 0.2 of a core in the hand-off, and on the busy machine a node hit one to seven traps then.
- Some spells of 80 to 110, with waits of up to 66, had no pause and a punctual generator. **They are not explained.** The traces that were to find them ran only on the busy machine.

## What was tried

Each row is one quiet run at 250,000. Runs of 0.6.0 have 24 to 35.

| | p50; p99 | messages a CPU-second |
|---|---|---|
| the compiler's usual inlining | 8.5; 31.8 | 14,461 |
| slices of 0.1 ms for the log's threads and 0.5 for the shards (`sched_setattr`), and no wake-up for a sync's end | 8.7; 30.4 | 14,948 |
| generational Shenandoah, with no pause over 3 | 9.1; 41.2 | 14,011 |
| a young generation of 15%, and 8 threads for the collector; 0.5% stolen | 9.9; 49.0 | 13,876 |

On the busy machine, at 2% stolen, Shenandoah had a p99 of 82. G1 had 60, in a longer run.
With one setting for each node there, the usual inlining doubled the compiler's work and saved the shards nothing. `-XX:-G1UseConcRefinement` saved them 3%, which is about what nodes differ by anyway.

The next switches took turns every 3 s inside one run with no fault.

| | quiet, at 280,000: p50; p99 of each turn | shards' cores: running; waiting | busy, at 250,000, 12% stolen: p99 |
|---|---|---|---|
| as it is | 11.5; 60, 50, 46 | 15.2; 5.1 | 103 |
| publishers are read for 4 ms, and never put off | 12.0; 48, 46, 56 | 15.3; 5.1 | 91 |
| no wake-up for a sync's end | 11.5; 38, 70, 62 | 15.0; 4.9 | 77 |
| **the same, with turns 2 ms apart** | 12.5; 30, 48, 33 | 14.4; 3.8 | 72 |
| short slices for the log, and `nice` 10 for other disk threads and the compiler | 10.0; 38, 70, 35 | 15.4; 4.5 | 96 |
| short slices for the log and the shards | 12.0; 52, over 128, 39 | 15.5; 5.3 | 75, with that `nice` too |
| no spacing of turns | | | over 128 |

Only the longer spacing looked like a gain, and [it costs a node that has cores](outside-raft.md#what-lost). So the commit "Try saving wake-ups on a node that is short of cores" uses it only while threads lose over a tenth of their turns.
Through a slow disk at 250,000, with 11% stolen, that had a p50 of 19.5 and a p99 of 83, against 17.5 and 72 in the alternate turns without it. The fixed spacing had also lost at 220,000 with 19% stolen: 91 against 84.
That is no reason for a further rule, so it was removed. **It has had no quiet run through a slow disk,** and is the first thing to try at 350,000.

**Less garbage was not built,** since it could only make the pauses rarer. One pause at 250,000 promoted about 20 MB, half of it byte arrays. Another, in an overload, scanned 116,000 dirty cards.

## What stands in the way

A message takes 66 µs in the nodes and 28 in the generator, so 250,000 a second need 24 of the 32 cores, and 350,000 would need 33 at that price.
At 150,000 the same code has a p99 of 14. So 20 at 250,000 probably needs a cheaper message, or a machine of its own for the generator. The latter would also show how much of this tail is Keelson's.

**A trap for whoever measures this.** A run fills about 20 GB of new pages. The busy machine gives free memory back to its host after 2 s, so touching it in advance does not last.
One profiled run there fell 9 s behind, with 19% of a node's CPU in the kernel's allocation of pages. The later runs had a process that touched 22 GB and kept one page of each MB, and none of them fell behind so.

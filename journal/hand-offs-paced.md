# Hand-offs at the publishes' pace, and leaders that sleep through a fault

**The problem.** On full cores, handing off a slow node's 833 leaders took four bad seconds, with a p99 of 704 ms (SC7). Giving 2,500 replicas spares had a p99 of 26 ms, and rebuilding them 27 to 163. The aim is 20 in every second.

## Where the time went

These are profiles of all nodes together, on four busy cores, less the same time before the fault.

| | CPU-seconds | of which |
|---|---|---|
| four seconds of hand-offs | 2.2 in the compiler, 1.2 in ticks | Every leader of the slow node was woken, reviewed and sorted at each tick. |
| eight seconds of making spares | 3.3 in ticks, 2.0 in the compiler, 0.8 on the control loops | 1.7 chose the next step, mostly where there was none. 0.7 rebuilt rosters that had not changed. |
| four seconds, 18 s after the fault | **4.1 in ticks** | A leader with a spare, or away from a preferred node that was up, never slept. |

So the steps themselves were cheap, and the waiting was dear.

## What changed

- A leader whose wanted spares vote, or that only waits for its preferred node, sleeps (`Reconfiguration.isAtRest`). It is looked at once a second, since nothing wakes it when a peer's disk recovers.
- An idle leader that waits for a slow follower reports its roster at one tick in four.
- A slow node with memory to spare offers the balancer up to an eighth of its leaders at each tick.
- Its hand-offs have a `Pace`: 320 a second at first, and down to 80 while publishes are late. They still take at least as long as before, and 12 s at most. A sick node, or one that is short of memory, does not wait.

Waking every leader when a peer's fitness changes would need no polling, but a spare that becomes whole would need a second signal. That was not built.

## Figures

Three alternating runs on one machine with 32 cores, beside other benchmarks on its other cores. The changes were not timed one by one.
The second build also [covered a stalled disk a second sooner](starved-machines.md#what-did-not-help), which has since been taken out.

| three nodes and the generator on four cores, 2,500 streams, 8,000 a second | 77cc0a84 | a6534f20 |
|---|---|---|
| p99 over 19 s of the fault, ms | 188; 79; 51 | 114; 31; 60 |
| the worst second's | over 250; 133; 139 | 309; 62; 98 |
| from the fault to the last client's move, s | 6; 7; 5 | 8; 6; 7 |

| six nodes on twelve cores, 2,500 replicas on each, 3,000 a second | 77cc0a84 | a6534f20 |
|---|---|---|
| from a slow disk until all have spares, s | 10.4; 10.3; 10.3 | 9.3; 9.4; 9.4 |
| the worst second's p99 meanwhile, ms | 27; 24; 21 | 27; 35; 31 |
| cores of the five sound nodes afterwards | 3.1; 2.6; 2.5 | 2.6; 2.2; 2.2 |
| from then killing that node until all are rebuilt, s | 25.8; 25.5; 25.6 | 25.6; 25.6; 25.6 |
| the worst second's p99 meanwhile, ms | 19; 20; 18 | 20; 22; 14 |

**The aim is still missed.** The worst seconds of a hand-off are its first two, whatever the pace, so what is left is probably the compiling of code that runs for the first time. The rebuild here began with spares in place, which the earlier figures did not.

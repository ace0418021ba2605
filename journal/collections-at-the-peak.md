# The peak's worst second was a collection

**The problem.** At 150,000 messages a second, the second in which a slow disk's hand-offs end had [a p99 of 39 to 47 ms](flat-path.md). It had been 22.

**The wrong guess** was the plan of threads, since a run with four fixed threads had not shown it. So each node logged its changes of plan and its safepoints, to be set beside each second's p99.
No plan changed before the bad seconds. Each node had one young collection in the 15 s, of 17 to 19 ms, and all three fell in those seconds. The young generation had been raised to 60% of the heap, which is 2.4 GiB there.
The load and the fault keep the same times in each run, so the collections always met the hand-offs.

While one disk of three is slow, a publish needs both other nodes. A pause on either then holds up every stream.

## The options

[The high load](fewest-threads.md) on a quiet machine of 32 cores, with a heap of 4 GiB. Each row is one run, and times are in ms. The first two rows are from another host than the rest.
All but the first had the plan with a memory, which is described below.

| young generation | pauses survived before promotion | collector's threads | pauses | p99 | worst second | a CPU-second |
|---|---|---|---|---|---|---|
| 60% | 1 | 8 | 17 to 19 | 15.6 | 30.4 | 16,275 |
| 60% | 1 | 8 | 18 to 19 | 15.2 | 31.1 | 16,103 |
| 30% | 1 | 8 | 8 to 15, every 5 s | 18.1 | 26.7 | 14,056 |
| **30%** | **0** | **16** | 7 to 8, and one of 14 | 15.2 | 25.1 | 16,592 |
| 12% | 1 | 8 | 5 to 18, every 2 s | 18.5 | 25.6 | 15,429 |
| 12% | 0 | 8 | 6 to 13 | 18.5 | 23.5 | 14,480 |
| 5% | 0 | 8 | 4 to 10, and one of 31, every second | 18.5 | 43.1 | 15,643 |
| ZGC | | | none over 3 | 14.6 | 21.1 | 12,810 |

By itself, halving the young generation takes about 7 ms off a pause, and promoting at once about 1.5. The further threads were not run alone, and seem to take 2.
A pause does not go much below 5 ms, of which scanning 19,000 dirty cards is 2. So a smaller generation only has more pauses, and they then reach the p99 of the whole run.

**The choice.** The young generation is 40% of the heap, but no more than about 1.2 GiB. From 4 GiB of `--memory` on, survivors are promoted at once, and with 32 cores the collector has 16 threads.
The old generation then grows by 3 MB a second at this load, instead of 1.3.
It was seen to fill once, on three overloaded nodes with `--memory 4g` that shared eight cores. Marking began at 940 MB, and six to nine mixed collections brought that down to 530 to 600, with no full collection and 2.9 GB resident at most.
Mixed pauses took 58 to 224 ms there, and young ones 59 to 230. What they take on a quiet machine is not known.

**The worst second is still over 20 ms.** With no pauses at all it is 21, while 10,000 producers connect anew and the load generator is itself 3 ms late. ZGC buys those 4 ms with a fifth of the messages for each CPU-second.

## The plan of threads

On a busy machine the same log did show a fault in the plan. A backlog doubled the threads twice, to eight. The plan then counted on saving seven threads' turns, put a load of 1.5 on one thread, and had a backlog again.

| | result |
|---|---|
| Keep the most threads that were wanted in the last 2 s | No gain in the first two rows. In later ones, five or six threads stayed for seconds after each backlog. Not kept. |
| Plan for 0.70 of a core instead of 0.78, and follow a rise sooner | Eight threads and 12,814 a CPU-second, for a p99 of 14.0 and a worst second of 21.5, at 30% and promotion at once. Not kept. |
| **Take away half of the threads at most** | It ends that fault (`ThreadPlanTest`). The quiet machine never had it, so no gain is claimed there. |

## The figures that are still missed

The aims are 21,000 messages a CPU-second, and a p99 of 10. A new profile is as flat as [the last](flat-path.md#what-is-left): of 131 µs on a busy machine, the kernel takes 55, of which the one write of each answer is 20. No method of Keelson's takes 1.
Before the fault the p99 is 9 to 10. In it, it is 12 to 14 with no pause, since the slower of two nodes counts and each leads half as much again.

At 350,000 a second, one run with ZGC had a median of 51 ms and a p99 of 228. So collections are not the cause there. Each node has all its eight threads, the nodes take 19 cores, and the load generator 10 of the other 13.

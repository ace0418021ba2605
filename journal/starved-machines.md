# A slow disk among starved machines

**The problem.** On 120 machines whose hosts took up to 58% of their time, p99 on a bad disk's streams went from 47, 68 and 30 ms to 51, 136 and 244, and 721 leaders moved on streams with no fault.
The machines got worse as that run went on, so it could not say what the disks cost. `keelson bench starved` asks again, on one machine.

**The aim** is a p99 within 15% of the same streams' with no fault, by the median ratio of adjacent windows. **It was missed in two runs of three: 1.23, 1.14 and 1.18.**

## How the time is taken

| | |
|---|---|
| The fault `starve` | Its busy threads give shares of 1/2, 1/3 and so on, and the scheduler favours a thread that has slept. Not tried. |
| The fault `stutter` | It stops only the loops, and always for a fifth of the time. Not tried. |
| Control groups | They need root, and throttle only a process that uses up its quota. Not tried. |
| **SIGSTOP and SIGCONT** | Chosen. They stop every thread, need no privilege, and work on any release. |

Each node draws a share of 5 to 50% every 2 to 6 s. Stops are exponential with a mean of 4 ms, which was chosen before any run, to give waits near the 22 ms of that fleet's bare round trip at p99.
Two things differ from a real host. The kernel goes on acknowledging packets. And the nodes used 14 cores for 12,000 messages a second, probably because each signal wakes every thread. That was not profiled, and the benchmark says nothing of CPU cost.

## The windows

A round has 20 s with no fault, 20 s with one disk at 2 s a sync, and 40 s for its return. Each of four rounds takes another node.
**The slow window counts from the fault's first moment,** so it includes the seconds in which spares come. Those in which they go are reported apart, and are in neither side of the ratio.
The first form gave the return 20 s. Up to 45 of the 60 spares were then still there in the next round, and 18 late hand-backs counted as moves with no fault.

## The runs

Twelve nodes had 240 streams and 12,000 messages a second on 32 AMD EPYC cores, in memory with 2 ms added to each fsync. Every message was read back, and no publish failed.

| seed | p99 with no fault, and with the slow disk, in each round (ms) | median ratio | of the last 10 s | of the return | generator late, p99 |
|---|---|---|---|---|---|
| 1 | 27.9, 33.9 · 25.6, 31.8 · 25.6, 31.8 · 25.1, 27.3 | **1.23** | 1.06 | 1.01 | 1.5 ms |
| 2 | 30.4, 37.0 · 26.7, 31.1 · 26.2, 29.2 · 25.6, 27.9 | **1.14** | 0.95 | 1.01 | 1.5 ms |
| 3 | 24.5, 28.5 · 25.1, 32.5 · 29.2, 31.1 · 25.6, 30.4 | **1.18** | 1.06 | 1.07 | 1.3 ms |

In each run no node called itself sick, and no leader moved on a stream with no fault. There were 240 spares, one for each replica on a slow disk, and none was left at a round's end.

0.5.0 ran once, with seed 1 and the return of 20 s. It had 16 of the cores, while this build ran on the other 16.

| | median ratio | of the last 10 s |
|---|---|---|
| 0.5.0 | 1.30 | 1.26 |
| with spares | 1.18 | 1.00 |

One more run had stops of 20 ms, five rounds and 1,000 messages a second, on five cores of a busy machine. Its p99 was 88 ms and its ratio 1.11. Again no node was sick, no other leader moved, and only slow disks got spares.

## Why it misses

All of the excess is in the fault's first five or six seconds, whose p99 is 25 to 54 ms. Until its spare votes, a partition needs both other replicas, and so feels every stop of either.
0.5.0 stays in that state, and shows its price: about 1.3. The controller orders the first spare after about 2 s, and [spreads the rest over 3.5 s](spares-policy.md). A quarter of a window holds more than a quarter of its worst waits.
The worst of those seconds are above 0.5.0's, so the swaps probably cost something too.

A longer window would dilute those seconds and pass, so it stays as it was first chosen. The product was not changed either. The second that the controller waits keeps an overload from starting spares everywhere,
and swaps that all came at once doubled the p99 in the simulator.

## What did not help

8c35213a covered a disk at once if it had stalled beside quick peers, and a6534f20 made at least eight spares at a check. By arithmetic that takes about two of the six seconds away.
Three runs of two rounds each, on 16 cores beside other benchmarks, gave **1.26, 1.19 and 1.13**, which is no better. So the excess is probably more in the hand-offs and swaps than in the wait for them.
The first spares also met the hand-offs: [the worst second](hand-offs-paced.md#figures) with 2,500 replicas went from 21–27 ms to 27–35, and `ManyFailuresTest`'s p99 was 18.8 ms, or 22.8 with sixteen at a check. d3945d1f took both out.

## Limits of the benchmark

**What this does not show.** All nodes are starved alike over a minute, and none was found far worse than its peers, so none was put [on trial](return-on-trial.md). `TrialTest` has the node that is, in the simulator.

The counts come from the status, once a second. To see that they work, one node of six was given 5% packet loss by hand: the report named it as sick once, with 60 votes lost.

## The figure

`median_ratio` compares p99 from the fault's first moment with the window before.

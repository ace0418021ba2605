# A sick node returns on trial

**The problem.** On 120 machines whose hosts took up to 58% of their time, 721 leaders moved on streams with no injected fault. One node was sick seven times in four minutes.
A starved node is well while it leads nothing. After its hold-down of 10, 20 and then 40 s it took all its partitions back, and was sick again two seconds later.

| option | |
|---|---|
| A longer first hold-down | Not built. Every passing fault would leave the cluster unbalanced for minutes, and the return would still risk everything. |
| A new fitness, "on trial" | A node of 0.5.0 could not read it. The node stays `recovering` instead, and its heartbeats ask for partitions. An earlier release ignores that, and hands back when the node is `fit`. |
| The node names the partitions that it wants | Not built. It bounds the trial exactly, but the links would have to know of partitions. |
| **Each peer hands back one, its quietest** | Chosen. That is two partitions on three nodes, and about six in a large cluster. |

A first trial is one step of 8 s. Sickness during a trial, or within five minutes of its end, is a failure. The next trial then waits five minutes, doubling up to 21, and has seven steps: each peer gives one partition, and after 24 s one, two, four and eight more.
A step passes only while every symptom is under half of its limit. So a node near the line keeps what it has, and gets no more.

The hold-down is unchanged, and a node that has served it may still relieve a peer that is sick for the second time. Otherwise two nodes that wait for trials would leave a third leading while sick.

## Measured

In the simulator (`TrialTest`), one of three nodes stalls for 40 ms at a time whenever it leads more than so many of its 20 partitions. Each cell is a sickness: its second, and the partitions then led.

| it can lead | the fault | first trial | second | third |
|---|---|---|---|---|
| none | 19: 20 | 37: 2 | 338: 2 | 940: 2 |
| three | 19: 20 | 44: **14** | 370: 4 | 996: 4 |

So a node that can bear a few partitions passes its first trial, and fails once with most of them.

On three real nodes with 60 partitions, one was stopped by SIGSTOP for 60 ms in about every 260 whenever it led anything, for six minutes. Each is one run on a shared machine.

| | sick, with so many partitions | leaders moved | p99.9 |
|---|---|---|---|
| 0.5.0 | five times, each with all 20 | 200 | 46 ms |
| on trial | three times: with 20, with 2, and five minutes later with 2 | 28 | 23 ms |

## A disk that is nearly slow

**The problem.** With trials in place, [120 machines](where-the-time-goes.md) still moved 1,389 leaders in 165 s on streams with no injected fault. We had taken starvation to show as a sickness.
More often it showed as a slow disk (620 hand-offs against 251), and a slow disk had no trial. Nor had it any margin: it is slow when a fifth of the time is spent far behind its peers, and it served its hold-down at anything under a fifth.

The nodes' histograms of fsyncs showed that such noise lasts for minutes. Of the 64 nodes that were never slow or sick, 57 typically spent under 1% of the time behind. Most of those that relapsed spent 3 to 15%, all through their hold-downs.
So the rules were replayed on those histograms, in steps of 5 s. The replay keeps each verdict where it fell, and so cannot see a verdict that a return caused.

| a node returns | times that one left again | returns |
|---|---|---|
| after its hold-down | 34 | 56 |
| and five minutes after a relapse | 21 | 31 |
| once its last 15 s were under 2% behind, and five minutes after a relapse | 15 | 29 |
| **once they were under 1% behind** | **13** | **30** |
| the same, and five minutes after a relapse | 11 | 27 |

The margin does nearly all of it, and costs a disk that is wholly well again no time. The five minutes were left out: two disks of three that had each been slow twice would leave the third node leading everything.
The limit is 1%, and twice the share of the second calmest peer, so noise that all disks have keeps no node out. A sick node's trial waits for the same. `NoisyDiskTest` has the cases.

Two calm peers are enough to keep any number of others out. On four real nodes, two that had been slow once and then stalled for 300 ms in every 4 s led nothing until that ended, and after a drain one node led everything.
Drains, stops and `node check` went on as usual, but the status said that all was well. It now names a node that waits for this reason, and [the wait ends](needed-nodes.md) if only one peer is fit.

## Two smaller changes

**Distance was blamed for a starved host.** A host that lacks CPU delays packets outside the process too, and the links can pass their limit before the stalls do. A node with late links and more stalls than its peers is now called short of CPU.
With 25 ms of delay, stalls of 12 ms get that name in 8 runs of 8, and stalls of 6 ms in none. So the message for late links now names all three causes, a busy host first.

**A late node closed its links after 75 ms,** though its hand-offs were on their way. Only a node that loses packets now does so; the others wait 400 ms.

| in the simulator, 8 seeds | closed its links, before | after | a run's longest wait on average, before | after |
|---|---|---|---|---|
| 60 ms of delay | 8 | 0 | 272 ms | 240 ms |
| 120 ms of delay | 8 | 0 | 453 ms | **530 ms** |

The cost is that a leader whose links are too narrow leaves 400 ms after the verdict, and not 75.

# A node's first hand-off

**The problem.** The worst second of every slow-disk run was the one in which the slow node handed its streams
off: 15 to 19 ms, against a limit of 20. That code runs for the first time just then. Runs are the referee's
`slow-disk`, shortened, on an idle 32-core machine. Times are in ms.

## A first guess: linking

A profile showed each loop spending 8 to 10 ms of the first 100 ms on linking call sites. 4ef9881 warms the JVM's
linker at start (`boot.CallSites`), and the same profile then showed about 5.5 ms. It alternated with its parent,
with `warmup=22 seconds=8 "faults=3 slow 2 2000"`.

| | parent | warmed |
|---|---|---|
| p99 of the worst second | 22.6; 15.4; 14.3 | 14.7; 13.0; 14.9 |
| longest wait | 51.0; 38.3; 27.3 | 29.9; 23.0; 27.1 |
| p99, affected streams | 14.0; 11.8; 12.1 | 12.2; 10.8; 11.5 |
| p99.9, affected streams | 27.6; 20.3; 19.2 | 18.1; 15.7; 18.4 |
| p99 before the fault | 7.5; 6.7; 7.4 | 7.3; 7.4; 7.4 |
| peak resident, MB | 554; 559; 548 | 566; 567; 581 |

It was kept, on thin evidence: no gain is larger than the parent's own range, and it costs about 15 MB.

## The cause: the compiler had bet that it would never happen

`-Xlog:deoptimization=debug` showed about 60 traps on **every** node, most within 100 ms of the first transfer.
The optimizing compiler leaves out a branch that has never been taken. When it is taken, the whole compiled
method goes, with all that was inlined in it. A new message type or a second term was enough to discard the
decoding of messages, the follower's append, the commit and the fetch. So the healthy nodes fell back to the
interpreter together, and spent the next seconds profiling and compiling again. That is why streams with no
replica on the slow node had suffered too.

Four ways were run in turn, with `warmup=25 seconds=9 "faults=3 slow 2 2000"`.

- *No bets*: `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation`, and Keelson's classes
  initialized at start. The first two alone left a third of the traps, on speculated types and uninitialized classes.
- *Gentle*: one transfer each 25 ms tick. Before, an eighth of the streams went at once.
- *Quick compiler only*: `-XX:TieredStopAtLevel=1`, which bets on nothing.

| | as it was | no bets | **no bets, gentle** | quick compiler only, gentle |
|---|---|---|---|---|
| traps in 3 s, all six nodes | 383; 368; 331 | 21; 18; 19 | 20; 24; 22 | 0; 0; 0 |
| p99 before the fault | 7.3; 7.3; 7.2 | 7.4; 7.5; 7.6 | 7.3; 7.1; 7.2 | 7.8; 7.7; 7.6 |
| p99, affected streams | 12.1; 11.5; 13.5 | 9.5; 11.1; 11.7 | 9.4; 9.1; 9.4 | 10.1; 10.1; 8.4 |
| p99, the rest | 9.9; 9.4; 9.5 | 8.2; 7.2; 8.5 | 8.0; 7.8; 7.9 | 7.7; 8.3; 7.9 |
| p99 of the worst second | 17.4; 14.1; 16.3 | 11.2; 12.9; 14.2 | 10.4; 10.3; 10.4 | 10.8; 10.5; 8.9 |
| longest wait | 33.5; 24.7; 24.8 | 17.9; 24.1; 25.7 | 16.3; 16.5; 15.1 | 18.1; 23.2; 13.2 |
| messages a CPU-second | 4,328; 4,299; 4,415 | 5,329; 5,442; 5,020 | 5,340; 5,749; 5,338 | 4,446; 4,718; 4,645 |
| peak resident, MB | 586; 568; 572 | 583; 564; 580 | 593; 568; 598 | 529; 539; 537 |
| messages on affected streams, thousands | 58; 45; 55 | 48; 72; 65 | 37; 40; 37 | 59; 55; 39 |

**Choice: no bets (5c58595), and gentle (ddd62ec).** The CPU gained here is the compiling that no longer happens.
The quick compiler is as smooth, but carries 15% less. The last row is a warning: the load is drawn afresh, and the
third column happened to get the slow node's lightest shares, so it overstates what gentleness is worth.

Code that bets on nothing should be slower at its peak, but that did not show. At 100,000 a second on 12 nodes, with a slow
disk, a CPU-second carried 8,062 and 9,150 messages with bets, and 9,289 without. (A second run without, on a host
that was short of CPU, fell a second behind and so batched more: 10,479.) The worst second of the affected streams was 74
and 28.5 with bets, and 20.2 without. The time to start was not measured.

A hand-off now takes about 1.5 s at most, however many streams there are, unless memory is short. The stream with the
fewest entries goes first, as it meets what linking is left: cycles of 3 to 6 ms, a few on each node.

**Only reasoned about.** Rehearsing a hand-off at start would link that code, but needs a disk, a network and a clock
in memory, and would have to run thousands of times to show in the compiler's profiles. The JDK's ahead-of-time cache
links call sites only for the built-in class loaders, which [read from the disk](node-no-file-on-the-loop.md).

## What was left: forwarding

Affected streams still stayed 3 ms above the healthy p99 whenever the slow node had led a busy stream. Clients stay
with that node, which forwards, and a publish and its answer each waited there for [the gap between
cycles](node-bottlenecks.md). To get that case every time, the fault was aimed at the leader of the busiest stream,
which has 16% of the load (`warmup=22 seconds=10 "faults=3 slow 2 2000"`, seeds 1, 2 and 3).

| | forwarded, with the gap | **no gap on a slow node** | sent on with a leader hint |
|---|---|---|---|
| p99 before the fault | 7.2; 7.3; 7.4 | 7.1; 7.0; 7.1 | 7.5; 6.9 |
| p99, affected streams | 11.1; 11.1; 10.9 | 9.9; 10.4; 9.7 | 10.4; 9.5 |
| p99 of the worst second | 11.7; 12.1; 12.9 | 11.6; 12.3; 10.5 | 11.6; 10.5 |
| longest wait | 18.5; 26.7; 20.3 | 27.4; 22.6; 17.1 | 25.7; 27.7 |
| messages a CPU-second | 5,261; 5,013; 5,177 | 5,433; 5,235; 5,130 | 5,293; 6,111 |

**Choice: no gap (68e3ccb).** It takes the ratio from about 1.5 to between 1.37 and 1.49. The hint is about as quick,
and saves a hop's CPU, but it is an error that every producer logs, once on the way out and again on the way back.
The rest is the price of needing both other disks, and both other nodes' collections, of 3 to 6 ms every few seconds.

## Other faults and other traffic

One run each, with `warmup=22 seconds=10`, before the gap was removed. "Slow" is 2 s fsyncs on node 2 from second 2.

| | p99 before | p99, affected | worst second | longest wait |
|---|---|---|---|---|
| a consumer replays everything, no fault | 7 to 8 | | 12.1 | 20.7 |
| the same, starting during the hand-off | 7.3 | 12.8 | 15.1 | 20.5 |
| one fsync in 100 takes 300 ms | 7.6 | 9.2 | 10.0 | 16.8 |
| every fsync takes 40 ms | 7.3 | 10.5 | 11.1 | 17.6 |
| slow, and three times the rate for 1 s in 3 | 7.3 | 12.4 | 12.4 | 18.7 |
| slow, 3,000 messages a second of 16 KB, up to 900 KB | 7.5 | 10.2 | 11.6 | 18.2 |
| slow, and node 5 too from second 4 | 7.1 | **49.7** | **57.7** | 74.0 |
| the same, after 6cf213a | 6.8 | 9.5 | 11.0 | 23.3 |

Streams with both slow disks must wait, and are not counted. But the others suffered for three seconds, in which the
machine used some 110 more CPU-seconds. A former leader had been answering "perhaps saved" 300 ms after handing off,
though its successor held the entries and was only waiting for a disk. Presumably the Java producers, which shared
the machine, then spun while they waited to retry; they were not profiled. Now it waits for the commit.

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

A hand-off now takes 1.5 s at most, however many streams there are, unless memory is short. The stream with the
fewest entries goes first, as it meets what linking is left: cycles of 3 to 6 ms, a few on each node.

**Only reasoned about.** Rehearsing a hand-off at start would link that code, but needs a disk, a network and a clock
in memory, and would have to run thousands of times to show in the compiler's profiles. The JDK's ahead-of-time cache
links call sites only for the built-in class loaders, which [read from the disk](node-no-file-on-the-loop.md).

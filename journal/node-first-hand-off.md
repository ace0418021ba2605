# A node's first hand-off

**The problem.** The worst second of every slow-disk run was the one in which the slow node handed its streams
off. That code runs for the first time just then. A profile showed each loop spending 8 to 10 ms of the first
100 ms on linking call sites.

**The change.** 4ef9881 warms the JVM's linker at start (`boot.CallSites`). The same profile then showed
about 5.5 ms. Do clients see it?

The commit alternated with its parent on an idle 32-core machine, the parent first each time. The referee's
`slow-disk` was shortened to `warmup=22 seconds=8 "faults=3 slow 2 2000"`. Times are in ms.

| | parent | warmed |
|---|---|---|
| p99 of the worst second | 22.6; 15.4; 14.3 | 14.7; 13.0; 14.9 |
| longest wait | 51.0; 38.3; 27.3 | 29.9; 23.0; 27.1 |
| p99, affected streams | 14.0; 11.8; 12.1 | 12.2; 10.8; 11.5 |
| p99.9, affected streams | 27.6; 20.3; 19.2 | 18.1; 15.7; 18.4 |
| p99 before the fault | 7.5; 6.7; 7.4 | 7.3; 7.4; 7.4 |
| peak resident, MB | 554; 559; 548 | 566; 567; 581 |

**Choice: kept, on thin evidence.** The worst second, which was the aim, gained 0.7 ms at the median, well
inside the noise. The far tail looks better: the longest wait was shorter in all three pairs, and every p99.9
was below all of the parent's, by 2.2 ms at the median. That is about what the profile promised. But no gain
is larger than the parent's own range, the p99.9 was picked after the fact, and the parent's one failure was
the first run on a fresh machine. The cost is about 15 MB.

The hand-off is still the worst second, at twice the healthy p99.

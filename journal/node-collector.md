# G1 or ZGC

**The problem.** With one disk out, a commit needs both other nodes, so a pause on either shows. G1 stops
the loop for some milliseconds at each young collection. ZGC hardly stops it, but works beside it, with
barriers on its loads.

Commit 4ef9881 ran as it was and with `KEELSON_JAVA_OPTS=-XX:+UseZGC`, alternately, on an idle 32-core
machine. ZGC was not tuned: it had G1's 320 MB heap and one concurrent thread. The referee's `slow-disk` was
shortened to `warmup=22 seconds=8 "faults=3 slow 2 2000"`. Times are in ms.

| | G1 | ZGC |
|---|---|---|
| p99 before the fault | 7.3; 7.4; 7.4 | 7.3; 7.3; 7.1 |
| p99.9 before the fault | 9.2; 9.3; 9.3 | 9.5; 8.8; 9.6 |
| p99, affected streams | 12.2; 10.8; 11.5 | 14.6; 14.7; 14.2 |
| p99 of the worst second | 14.7; 13.0; 14.9 | 24.2; 23.5; 26.6 |
| longest wait | 29.9; 23.0; 27.1 | 55.1; 38.3; 46.6 |
| messages a CPU-second | 4,226; 4,231; 4,173 | 4,238; 4,228; 4,252 |
| peak resident, MB | 566; 567; 581 | 591; 592; 594 |
| within 20 ms in every second | yes, three times | no, three times |

One earlier pair, with 22 s measured, agrees on the worst second. G1: p99.9 of 9.1 while healthy, worst second
16.1, 5,646 messages a CPU-second, 578 MB. ZGC: 13.0, 21.6, 5,269 and 617 MB.

**Choice: G1.** While all is well the two cannot be told apart. ZGC loses in the second of the hand-off, which
is the one that matters here. Why was not profiled; a guess is that code which has not been compiled yet pays
more for its barriers. (Every node then [discarded its compiled code](node-first-hand-off.md) in that second. It no
longer does, and the two have not been compared since.)

**A doubt.** These runs came before the young generation was given a floor (19cde4f). In full `steady` runs
of 1051643, which has it, p99.9 was 14.0 to 15.2 ms, against 9.3 here and 8.2 for the baseline. Longer
pauses would look like that, and one rough pair of runs, side by side on a busy machine, found them
(`bench --local 3 --streams 150 --producers 750 --rate 8700 --warmup 15 --seconds 20`, with `-Xlog:gc`):

| `G1NewSizePercent` | young pauses after the warm-up | p99 | p99.9 |
|---|---|---|---|
| 35 | 19, all but one from 9 to 32 ms | 9.5 | 27.3 |
| 5, G1's default | 17, from 2.5 to 10 ms | 9.3 | 14.0 |

So at this load the floor makes pauses longer, and no fewer. Whether it helps at 100,000 a second was not measured apart.
The floor was removed in 1ee8075, and came back with early promotion in 51cefdc; [the bottlenecks](node-bottlenecks.md) have the cause.

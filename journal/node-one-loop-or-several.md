# One event loop, or several

**The problem.** One loop serves client sockets, peer sockets and all state. That needs no locks and no
hand-overs, but a node can use only one core for it. Would loops for the client sockets pay?

**The other side** was added by 37df614 and removed by a1bf62c. With `-Dkeelson.socketLoops=N`, N further
loops read and write the Kafka port's sockets. Bytes cross in lock-free queues, with one wake-up a cycle at
most, and the door's logic stays on the core loop. They space their cycles as the core loop does, unless
`-Dkeelson.socketLoops.eager=true`. It had no bound on bytes on their way to the core loop, which it would need.

    KEELSON_JAVA_OPTS=-Dkeelson.socketLoops=N taskset -c 22-31 bin/keelson bench --local 3 \
        --under /dev/shm --streams 50 --producers 750 --rate 8700 --warmup 20 --seconds 10

Runs alternated, and all passed the check. Other work shared the 32 cores, these ten included, so
**latencies are rough**: "load" is the machine's at the start, and "late" is the generator's own p99. CPU is
the nodes' whole processes. It too is flattered on a starved machine, where batches grow.

## At 2,900 messages a second a node

| loops | messages a CPU-second | p50 (ms) | p99 (ms) | late (ms) | load |
|---|---|---|---|---|---|
| one | 8,025; 8,544; 8,353 | 4.06; 5.04; 4.43 | 7.29; 27.3; 9.66 | 0.734; 7.29; 1.82 | 30; 51; 47 |
| 1 + 1 | 7,048; 6,480; 7,527 | 4.62; 4.43; 4.73 | 9.05; 8.3; 9.87 | 1.18; 0.617; 1.99 | 32; 62; 58 |
| 1 + 2 | 6,583; 5,976; 8,404 | 4.73; 4.15; 12.3 | 9.45; 5.74; 145 | 1.47; 0.283; 93.9 | 42; 64; 92 |
| 1 + 2, eager | 6,550; 6,211; 8,104 | 4.33; 3.89; 5.62 | 7.61; 5.62; 54.6 | 1.16; 0.4; 35.4 | 48; 57; 112 |

One loop spent 120 µs a message (median), against 142 with one more and 152 with two. The last runs of
the lower two rows were starved. No difference in latency shows through the noise.

## Towards the ceiling

The same with `--producers 3000 --warmup 15 --seconds 8`. "Core loop" is that thread's share of one core,
from `/proc`, as the mean of the three nodes.

| rate | loops | messages a CPU-second | core loop | p50 (ms) | p99 (ms) | late (ms) | load |
|---|---|---|---|---|---|---|---|
| 30,000 | one | 15,729; 13,900; 15,209 | 45%; 46%; 50% | 6.54; 6; 4.73 | 24.5; 20.6; 8.67 | 3.64; 3; 1.23 | 78; 78; 67 |
| 30,000 | 1 + 2 | 11,438; 14,188; 12,453 | 33%; 32%; 34% | 7.78; 5.87; 6.83 | 29.8; 14; 21.5 | 6.83; 2.69; 5.27 | 75; 73; 53 |
| 60,000 | one | 21,183; 20,382; 18,770 | 45%; 57%; 53% | 376; 12.8; 60.9 | 1,990; 360; 2,220 | 55.8; 8.12; 19.7 | 52; 65; 66 |
| 60,000 | 1 + 2 | 17,815; 19,771; 18,302 | 40%; 39%; 42% | 25.6; 10.8; 11.2 | 266; 45.9; 196 | 18.1; 14; 26.7 | 59; 70; 61 |
| 90,000 | one | 27,683; 28,319; 27,398 | 74%; 75%; 53% | 11.7; 11.7; 477 | 837; 543; 6,550 | 4.33; 4.15; 6 | 57; 47; 39 |
| 90,000 | 1 + 2 | 22,295; 20,653; 20,207 | 53%; 59%; 59% | 9.05; 6.98; 8.86 | 28.5; 15.6; 323 | 3.27; 1.67; 5.27 | 51; 45; 40 |

A first attempt met a load above 100, was given up, and says nothing. A sixth run of it was not recorded.

| rate | loops | messages a CPU-second | core loop | p50 (ms) | p99 (ms) | late (ms) | load |
|---|---|---|---|---|---|---|---|
| 60,000 | one | 40,287; 19,531; 19,442 | -; -; - | 11,000; 3,210; 376 | 17,800; 9,270; 2,270 | 419; 20.2; 60.9 | 129; 132; 101 |
| 60,000 | 1 + 2 | 33,838; 27,969 | -; - | 12,300; 8,880 | 17,000; 14,900 | 192; 214 | 130; 115 |

Neither ceiling was found, since the machine was too busy. What shows is that both kept up with 30,000, and
that at 60,000 and 90,000 the further loops had the lower p99 in all six pairs. They take a fifth to a
third of the core loop's work when it keeps up, so their ceiling is probably higher by a third or so.

## The choice

One loop. At the load that a node is meant for, the others cost a fifth to a quarter more CPU and gain
nothing that could be measured. They begin to win somewhere between 10,000 and 20,000 messages a second a
node, over three times that load, where more nodes are the other remedy. For a few large nodes, start from 37df614.

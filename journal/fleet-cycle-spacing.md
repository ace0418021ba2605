# How far apart the loop's cycles are, on a real network

The loop spaces its cycles by a fraction of an fsync, so that more messages share a wake-up and a
packet. Here packets cost more than on loopback, so the best spacing might have been wider.

Twelve nodes of 4 cores at 35,000 messages a second, commit 41799b3. One run of 20 s each, on the same
machines, from a fresh start. An fsync took about 2.5 ms.

| spacing | p50 | p99 | server CPU a message | the whole machine's CPU | TCP segments a second a node |
|---|---|---|---|---|---|
| none | 5.9 ms | 9.9 ms | 157 µs | 42% | 53,200 |
| **a fifth of an fsync, at most 0.5 ms** | 6.5 ms | 10.1 ms | 122 µs | 36% | 45,000 |
| a third, at most 1 ms | 7.3 ms | 11.5 ms | 114 µs | 32% | 39,700 |
| a half, at most 1.5 ms | 7.6 ms | 12.5 ms | 103 µs | 28% | 34,700 |

The first step saves 22% of the CPU for 0.2 ms at p99. Each later one saves 7 to 10% for a millisecond
or more. The default stays.

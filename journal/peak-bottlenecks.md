# The peak on three nodes

**The problem.** With lanes running freely, three nodes took 350,000 publishes a second, but not through a slow disk: the hand-off
cost seconds. All the exploring was done on a 32-core Xeon, one run for each step. **The result did not hold on a 32-core EPYC**: see the end.

## The bottlenecks, in the order found

1. **The hand-off became an overload.** With `--memory 4g`, p99 was 38 ms before the fault and 1.3 s in it. Pauses took half of the lanes'
   time, and publishes timed out and were retried. The slow node had also stopped gathering work. It now does that only
   while one thread serves it.
2. **Memory.** At this rate 4g is full 2 s into the fault, which rushes the hand-off. Collections took up to 30 ms, mostly in copying, and we suspected
   first touches of pages. A heap of 1 GB or more is now touched at the start. With steps 1 and 2 and 6g, 300,000 a second had 12.5 ms before the fault and 90 in its worst second.
3. **Lambdas that had never run.** [The compiler's bets are off](node-first-hand-off.md), but it still leaves a trap at a call site that is not
   linked. The first hand-off reached several, and discarded the compiled router, link reader, tick and fetch. Each is now in a method of its own.
4. **Lambdas that capture.** With the bets off, each is allocated by a call into the JVM, which was 3% of the lanes' time. The publish path now has
   few. Turning the bets on again took p99 from 12.5 to 10.5 ms, and made the hand-off last seconds.
5. **Pauses came as fast as they were asked for.** Lanes now run four times as long as they stood still, up to 2 ms, before the next.
6. **Small costs:** the encoder of Produce responses (4%), looking up API keys (1%), counting a majority through iterators, and garbage for each entry.
   After steps 3 to 6, with 8g, 350,000 a second had 15.9 ms before the fault, 25.6 in its first 6 s, and 24,049 messages a CPU-second.
7. **All forwarded calls shared a few hash buckets**, because the low bits of their IDs name the lane. We saw it only as a trap in `HashMap`'s tree code.
   The next run had 16.2 ms over 19 s of fault, and 27,772 a CPU-second. That run also cycled through the three gather times below.

The load generator was not changed.

## Tried and not kept

| at the peak | p50, ms | cores of the three nodes |
|---|---|---|
| gathering for 250 µs | 6.8 to 8.3 | 12.9 |
| **500 µs** | 7.8 to 9.7 | 12.3 |
| 900 µs | 6.8 to 9.9 | 11.6 |
| 500 µs, with threads loaded to 0.35 rather than 0.55 | 7.8 to 10.1 | 14.2 |

At 17,500 a second, gathering for 0.5, 0.9 and 1.4 ms gave a p99 of 6.1, 6.6 and 8.0 ms, and 6,328, 6,644 and 6,601 messages a CPU-second.

## On the EPYC machine

Commit 4419e1b alternated with 0f687c9, in which one thread serves a node. [Another page](runs-with-shards.md) has the other runs.

| | 4419e1b | 0f687c9 |
|---|---|---|
| 17,500 a second: p99 | 7.6; 7.3; 8.2 | 11.5†; 6.8; 6.7 |
| messages a CPU-second | 4,259; 4,776; 4,048 | 5,069†; 5,999; 5,936 |
| 60,000 a second, 30 partitions a client, slow disk: p99 | 15.9; 16.0; 18.7 | 21.6† |
| messages a CPU-second | 10,821; 10,188; 10,082 | 15,160† |

† The host was short of CPU.

So **light load is worse there than before lanes**, and the peak fell behind in all three runs. Half the peak took 14 cores, more than the whole peak
on the Xeon. Our guess is that waking a thread and moving data between cores cost far more on it, but no profile was taken there.
Our mistake was to tune on one machine and to measure on the other only at the end.

# More than one core: lanes in rounds

This design lost to [lanes that run freely](lanes-free-running.md), and was removed.

**The problem.** One thread served a node. With 2,000 streams, 30,000 producers and one message a request, three nodes on a 32-core machine
saturated near 50,000 publishes a second with most cores idle. The goal is 350,000 at a p99 under 20 ms, and 30,000 messages a CPU-second.
**That goal is not met.** This page says how far lanes got, and where the time goes now.

    bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate RATE

## What the profile said

At 42,000 a second the loop was 97% busy: 21% in system calls, and the rest spread over hundreds of methods, none above 5%.
`PartitionState.apply` touches three objects and took 1 µs. The loop waits for memory, so no one fix would help much.
A message cost the three loops 54 µs of Java between them. Moving only the sockets to other threads could not give more than twice the rate.

## The options

| design | for | against |
|---|---|---|
| I/O threads around one core thread | simple | limited as above |
| Shards as free-running threads with queues | no barrier | Every rare path (elections, moves, recovery, groups, budgets) becomes concurrent. |
| **Lanes in rounds** | Only hot paths are concurrent. A light load stays on one thread. | a barrier, and what is left serial |

Only the last was built. The first is an estimate from the profile, and the second was not tried.

The loop posts work to lanes, runs them side by side, and waits. All other code runs between rounds and may touch anything, so it did not change.
Node-wide state is guarded by `Lane.requireSerial`, and the simulator runs one to four lanes in an order that the seed picks.
It cannot find a data race. For those, `-Dkeelson.laneShareNanos=1` makes every round use threads, and `-Dkeelson.lanes=N` sets their number.

## Results

With a slow disk at 70,000 a second (`--warmup 16 --seconds 10 --faults '3 slow 2 2000'`), in turn on a quiet machine.
The new build also has the [faster store](store-throughput.md), [fetch path](speed-fetch.md) and load generator.

| | p99 on the affected streams, ms | refused publishes | messages a CPU-second |
|---|---|---|---|
| 0f687c9 | 3,900; 2,530; 6,010 | 18,502; 2,583; 30,937 | 13,964; 14,581; 14,390 |
| d6bac0a | 40; 26; 41 | none | 12,164; 13,055; 11,430 |

Single runs with no fault, `--memory 1500m` and the old fetch path:

| | rate | p99 | messages a CPU-second |
|---|---|---|---|
| one lane | 80,000 | 88 ms | 21,000 |
| eight lanes (a busy machine) | 100,000 | 28 to 34 ms | 11,000 |
| eight lanes | 120,000 | 1.8 s | 12,700 |
| eight lanes, 200,000 offered | 165,000 at best, then 40,000 to 135,000 | seconds | |
| one hot partition, 150,000 offered, default memory | about 135,000 | 1.2 s | 41,000 |

So lanes buy rate with CPU: **a message costs nearly twice as much on eight threads as on one.** They also cost a light load something.
With stock clients at 17,500 a second the p99 was 8.0, 8.2 and 7.8 ms, against 7.2, 7.0 and 7.0.
Sending a round's frames before answering clients, and asking 300 µs of work for each thread instead of 200, did not mend that: 8.1 ms.
With threads never woken it was 7.8 ms, and with one lane 7.6 (one short run each), so about half of the loss is not the threads'. The rest is not found yet.

Two other loads, one run each at 65fe2d6. Eight batching Java producers wrote 773,000 messages a second, at 95,000 a CPU-second, and a consumer
replayed them at 1,198 MB/s. Stock clients that each write to 300 partitions at 60,000 a second had a p99 of 239 ms, and 1 s with a slow disk.
The machine was short of CPU in that run, and it has not been profiled.

## The bottlenecks, in the order found

1. **Followers that were behind were walked on every flush**, 22% of the loop. Now that happens at ticks, or when one is urgent.
2. **Catch-up did not converge at high rates.** Our first change capped the allowance for a whole tick's growth at 32 entries, and the
   128 KB window took seconds to widen. Both now follow the growth.
3. **Ticks**, 12% of the loop. A follower that only appends is no longer woken, and leaders tick in their lanes.
4. **Netty's frame decoder** grew and copied a buffer that lanes still shared, with 4% in page faults. Now only a frame that spans two reads is copied.
5. **Waking seven threads** cost the loop 5%. It wakes one, and each wakes two more.
6. **A task that walks a lane's logs counted as one small task**, so such rounds got no threads.

## Where the time goes now

At 100,000 a second, one second of a node's loop is 470 ms of serial code or waiting for events, 430 ms in 450 rounds with threads (180 ms of that waiting for the last
lane), and 100 ms in small rounds. Lanes do 1,850 ms of work, over a third of it in the kernel's `send` and `recv`. A cycle takes 3 to 4 ms, and a publish needs about four.

Serial code is at most 14 µs for each message led, and the peak allows 8 for everything. It is `epoll_wait` (7% of the loop), the peers' sockets with
their checksums and copies (about 15%), fetches (8%) and ticks (3%). Next to try: an epoll set for each lane, peer sockets read and written by lanes, fetches and TLS in lanes,
and threads that keep their lanes. Overload also collapses instead of levelling off, because followers that run out of credit fall back to paced catch-up.

## Wrong guesses

- The JVM flags that forbid speculative compilation make each capturing lambda a call into the JVM, 3% of the loop. Allowing speculation changed
  the CPU a message by 4%, within the noise, so they stay.
- ZGC did not raise the rate at which the nodes saturate.
- An independent review found no data race, but three bugs of order and lifetime that 400 seeds had passed. The worst let a publish overtake
  one that its own lane had queued: 78 of 180,000 pipelined publishes were out of order. `OrderAcrossLanesTest` holds them now.

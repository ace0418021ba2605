# The fewest threads that keep up, and gathering against sending at once

**The problem.** At 150,000 messages a second a node ran eight threads and spent 96 µs on a message, where a bare C model of the design spends 32.
The rule split a thread that was 55% busy, and each new thread made work that looked like a need for another. At light load a publish
waited for a timer on three hops and then for a sync slot, and its p99 was 7.3 ms against the model's 5.3.

Times are in ms, on a quiet machine of 32 cores. *Light* is six nodes at 17,500 a second from stock clients. *High* is the peak in [the guide](../docs/performance.md), at 150,000 a second with one slow disk.
The comparisons are of single runs, with 10 s measured. [The results](publish-path.md#the-results) are on another page.

## What a turn costs

| high | threads a node | turns a second, one node | the shards' cores | messages a CPU-second | p99 |
|---|---|---|---|---|---|
| packed up to 0.72 of a core, turns 0.6 ms apart | 7 to 8 | 12,900 | 12.6 | 10,254 | 15.6 |
| the same, 1 ms apart | 6 to 8 | 9,300 | 10.9 | 11,460 | 16.6 |

So a turn costs about 150 µs, whatever it finds: a frame to each peer, a sleep, a wake-up, and caches that have gone cold. At eight threads that was half of the shards' time.

**The first rule failed.** It packed shards by their measured load, and gained nothing: the first row is what the old rule gave. Eight shards of 0.45 each never fit two to a thread, though a pair
would need only 0.7. A thread that is nearly always busy is the cheap one, since its batches grow by themselves.

**The second rule went too far.** It packed up to a sum of 1.05, and split at 0.92. Nodes ran three to five threads, and a CPU-second carried 12,305, 13,073 and 16,003 messages, under three settings of the collector.
But p99 was 23.5, 21.1 and 24.0, and the promise is 20. A full thread takes long to work off a pause or a hand-off.

So `ThreadPlan` packs up to 0.9, and takes a merge for a trial. A thread that then exceeds 0.8 is split, and the limit falls, to creep back over some seconds.
Time spent waiting for a core is no load. Shards go to threads by load and not by number, so three or five threads are possible, and a hot shard gets one to itself.

**Bursts.** Loads are reviewed every 50 ms, which is too late for a burst. A thread that has been behind for 3 ms, times the number of threads, and has had a core all that time, doubles the threads at once.
A flat 3 ms kept a noisy machine at five or six threads for a load of 2.3. Moving a shard used to take two system calls and a message for each of its connections. Each shard now has its own epoll sets again,
inside one for the thread, so a move is four calls. We had expected those to take constant time. The kernel does walk the set, to look for loops.

**Sockets** used to leave a thread that was over half busy. Now that threads are meant to be full, they leave only a shard that takes 0.7 of a core by itself.

## Gathering, or sending at once

The commit "Use the fewest threads that keep up, and act at once when there is time" has both, chosen by properties.

| light | syncs a second | wait for a slot, mean | p99 | to a consumer | messages a CPU-second |
|---|---|---|---|---|---|
| gathering for 0.6 ms, two syncs at a time | 698 | 0.69 | 7.5 | 12.4 | 4,714 |
| at once, two syncs | 705 | 0.96 | 6.5 | 9.8 | 3,588 |
| **at once, three** | 1,033 | 0.62 | 5.9 | 9.1 | 3,323 |
| at once, five | 1,722 | 0.32 | 5.6 | 8.6 | 2,950 |

A millisecond of p99 costs the six nodes about one core between them, whichever way it is bought. **Neither side wins at every load.** A node with most of a core to spare should spend it, and a busy one should gather
before it takes another thread. So the spacing follows the node's load: 0.2 ms up to two thirds of a core, and 1 ms from a whole one. With no spacing at all a node had 7,400 turns a second, nearly one for each packet, and carried 2,600 to 3,200 messages a CPU-second at a p99 of 6.1 to 6.4. ([The 0.2 ms went later.](light-load.md)) That replaces the spacing by the disk's speed, and its exception for a node that only forwards.

**Syncs** start every millisecond, up to four at a time. The last row is quicker, but [a volume that allows 3,000 operations a second](store-capped-volumes.md) would stall.
A disk whose syncs take over 10 ms gets only two at a time.

## Reckoned, and not built

- Waking for acknowledgments but not for entries, which wait for a slot anyway. They share a socket, and a second one is a second stream of packets.
- Starting all nodes' turns by a common clock, so that a publish gathers only once. It helps only where the network takes no time.

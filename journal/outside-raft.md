# The peak outside Raft: links, turns, forwarding and the collector

**The problem.** Three nodes were to carry 150,000 messages a second through a slow disk at a p99 of 10 ms and 21,000 messages a CPU-second, and 250,000 and 350,000 at 20 ms. Devices over TLS were to get 15 ms at 100,000.
**All those aims are still missed.** This entry has where the time goes, four changes, what lost, and what stands in the way.

The machine is a virtual one with 32 EPYC cores, which nodes and load generator share. The commands are [Peak and Devices](../docs/performance.md#the-loads), so node 2's disk is slow from second 3.
Times are in ms. **Each figure is from one run**, and the host's own speed varied by a tenth between runs. The generator's CPU, for the same work, shows by how much.

## Where the time went

At d02051a1. Cores are of seconds 6 to 14, from the scheduler's counts for each thread.

| load | p50; p99 | a CPU-second | cores of nodes 1, 2, 3; the generator | node 1's shard threads | cores' worth that those waited for a core | young pauses |
|---|---|---|---|---|---|---|
| 150,000, profiled | 8.0; 19.7 | 14,977 | 4.2, 2.4, 3.6; 4.2 | four at 68%, at times eight | 0.1 | 7 to 18, every 5 s |
| 250,000 | 9.3; 31 | 14,962 | 6.4, 3.4, 6.3; 7.1 | eight at 60 to 69% | 0.4 | 7 to 18, every 2.8 s |
| 350,000, with 16 shards | 30; 130 | 17,199 | 8.8, 3.8, 7.6; 9.1 | sixteen at 34 to 50% | 5.4 | 11 to 26, every 2 s |
| MQTT, profiled | 9.7; 25 | 9,142 | 4.8, 2.5, 3.9; 4.9 | eight at 42 to 61% | 0.2 | 7 to 21, every 2.6 s |
| HTTP | 9.7; 24.5 | 7,166 | 5.0, 3.3, 5.1; 5.2 | eight at 48 to 64% | 0.2 | 8 to 17, every 1.9 s |

So up to 250,000 a publish mostly waits for turns, and the slowest meet a pause or the hand-off. At 350,000 the machine is full.

Three more runs were bad. One at 150,000 lost 3% to the host, and had a p99 of 23. The next two, at 250,000 and at 350,000 with eight shards, fell 3 and 5 s behind, with idle shards and disk threads that took twice their usual time.
We guess that the virtual machine's memory was being touched for the first time. Later runs touched it in advance, and none did that again.

Of node 1's CPU at 150,000, writes to clients took 18%, which on loopback includes the client's TCP work. Other system calls on sockets took 11%, sleeping and waking 4%, and Java code for sockets, Kafka's protocol, fetches and loops 19%.
No method of that code takes over 1%.

## What changed

Some trials changed a switch every 2 s inside one run, three times over (405e6ea1 has the switches, and 1a81dbaa removes them). The host took 4.7% from the run at 150,000, and 2.6% from MQTT's.

**Every busy thread reads the links.** One shard had read each link for all. So a frame waited for that thread's turn and then for its owner's, twice in a commit and four times in a forwarded one.
[A connection for each shard](turns.md#a-connection-to-each-peer-for-every-shard-or-a-shared-one) had lost by its packets. Now a thread begins its reading with every link that no other is reading (`LoopSocket.shareReading`). That adds no packet, and a node on one thread does as before.

| p50; µs a message | one reader | every thread |
|---|---|---|
| 150,000 | 7.1; 77, 65, 65 | 6.7; 66, 65, 65 |
| 350,000, behind | 64; 52, 55, 56 | 34; 52, 56, 58 |
| MQTT | 8.1; 125, 109, 112 | 7.9; 122, 117, 95 |

The gain at 150,000 is small, since a sync's end wakes all threads together, and the second wait was often hidden already. Reading the links twice in a turn gave 7.9, and 7.1 for MQTT, and was not kept.
The simulator still delivers a link's frames on one shard. `SharedReadingTest` and the tests on `ManyThreads` cover the rest.

**Producers move sooner.** The slow node spent 2.4 of the 10.2 cores on forwarding, because [200 moves a second](moving-producers.md) take 50 s for 10,000 devices. Now a move also follows every 16 forwarded batches, up to 2,000 a second.
Clients that sign in keep the old pace, since each move is a handshake. Ten seconds into the fault the nodes had 5.0, 0.8 and 4.2 cores, beside a generator that took 4.7.
We had expected a tenth less in all. But the leaders take on the sockets, and go from four threads to eight, so **no gain in CPU or p99 was shown here.** So 5bdea208 was reverted by the commit "Move producers at 200 a second again". The round trip that it saves on a real network was not measured. The runs of main below still have it.

**A jump gets its threads at once.** A backlog doubled the threads, after 3, 6 and 12 ms, and the mean of the loads then took some away again. With `--rate 7500 --burst 4,2,20` beside a slow disk:

| p99 of each jump's first second | |
|---|---|
| doubling | 52, which was the run's first jump; 40; 32 |
| doubling, and a risen load counts in full | 46; 30; 39 |
| **eight threads at once, and the same** | 22; 27; 27 |

The trial did that at any backlog. The rule that was kept does it only on a node with one thread that is under 70% busy. A jump's second second had 10 to 24.

**A large heap has twice the young generation,** from `--memory 8g`. At 150,000, pauses of 10 to 13 every 5.3 s became 8 to 19 every 10.5 s. For MQTT, about 9 every 2.6 s became 12 every 5.2 s.
[The smaller one](collections-at-the-peak.md) was chosen for the worst second. This one stops the node for less of the time, which is what a whole run's p99 feels.

## What lost

| at 150,000, on eight threads a node | µs a message | p50 | p99 of three seconds |
|---|---|---|---|
| turns 0.5 ms apart | 66, 68, 69 | 6.3 | 10, 10, 10 |
| **1 ms** | 66, 65, 65 | 6.7 | 13, 9, 24 |
| 1.5 ms, and fetches half as far apart again | 63, 64, 63 | 7.4 | 14, 11, 16 |
| 2 ms, which a sync's end does not cut short | 59, 64, 53 | 7.6 | 24, 14, 20 |
| 1 ms with one reader, touching each ready connection's objects before any is read | 80, 68, 64 | 8.5 | 29, 12, 26 |

- **Spacing only trades one aim for the other.** A tenth of the CPU costs the margin under 20 ms. And 0.5 ms cost MQTT a seventh more CPU for no gain, so 1 ms stays.
- **Touching ahead** was to overlap the cache misses of some fifteen objects for each connection. It gained nothing here, and at 350,000 perhaps 3%.
- **The compiler's traps and usual inlining** took the shards from 3.5 cores a node to 2.9, on a host that was 7% quicker. But the hand-off's seconds had a p99 of 46 against 24, [as before](node-first-hand-off.md).
- **Regions of 16 MB** left the pauses at 10 to 12, beside a node with the usual ones.
- **Twelve shards and 14 threads for the generator,** at 350,000, had a p99 of 1,210, with the generator 290 late and its check incomplete. A run at 250,000 lost 13% to the host, and had 136.
- **Less garbage** was looked for and not built. Outside TLS, no place in the listeners makes over 9% of it. The JDK's ciphers make a third of a device's.

## The four together

52874c0c against the same code without the four changes, in this order, once each. Both pack their segments, which d02051a1 did not.

| load | | stolen | p50 | p99 | a CPU-second |
|---|---|---|---|---|---|
| 150,000 | without | 0 | 7.6 | 17.0 | 14,754 |
| | **with** | 0 | 6.7 | 15.6 | 15,194 |
| | with, and 16 shards | 0.2% | 7.0 | 17.0 | 12,833 |
| 250,000 | without | 1.1% | 11.5 | 64 | 14,041 |
| | **with** | 3.3% | 14.0 | 79 | 13,778 |
| | with, and 16 shards | 0 | 8.0 | 30 | 14,682 |
| 350,000 | with, and 16 shards | 0.2% | 79 | 1,570 | 17,509 |
| MQTT | **with** | 0.7% | 8.1 | 19.7 | 7,312 |

- Only the median at 150,000 is clearly better. The pair at 250,000 is spoilt by the host, and as it stands shows a loss.
- **350,000 was far worse than at d02051a1,** from before the fault on, and its check was incomplete, as in the trial with twelve shards. See [below](#the-regressions-traced). Pauses took 17 to 45, and the disk threads 0.4 cores more on each sound node.
- **MQTT cost a quarter more CPU than at d02051a1,** on a host that was a tenth slower, and stayed on eight threads. Packing and the rule for a risen load are the suspects. HTTP was not run again.
- **The cap stays at eight shards.** Sixteen were dearer at 150,000, and their better run at 250,000 had the quieter host. One shard for each thread was not built.
- At light load (three nodes, 8,750 a second, on five cores of a busy machine) a CPU-second carried 3,456 and 3,688 without, and 4,013 and 3,585 with. Nodes stayed on one thread.

## The regressions, traced

A tester, a model, ran both builds in one sitting, with the same generator.

**Packing tried noise far too often.** It gave up on a file only after 64 KB. But a retention of 8 s begins a segment every 2 s, and a slow partition takes long to fill that much. Zstandard took 5.5% of a node's CPU
at 12,000 messages a second, and 4% with MQTT, in profiles on a busy machine. `BlockWriter` now samples 256 bytes first, and the 5.5% became 0.1%. Noise that repeats is still found by the one try in 64 blocks.

The runs are in their order. "Main" has that fix.

| load | build | stolen | p50; p99 | a CPU-second | disk threads of the sound nodes, cores | check |
|---|---|---|---|---|---|---|
| 350,000, 16 shards | d02051a1 | 4.5% | 238; 3,650 | 18,339 | 0.86, 1.16 | incomplete |
| | main | 1.4% | 155; 1,380 | 18,301 | 0.89, 1.04 | passed |
| | main with one reader, doubling and the smaller young generation | 0.1% | 133; 1,320 | 18,187 | 0.89, 1.03 | passed |
| | main, trying noise | 0.4% | 520; 7,790 | 18,476 | 1.47, 1.14 | incomplete |
| MQTT | d02051a1 | 0 | 9.7; 26.2 | 8,986 | 0.31, 0.30 | passed |
| | main | 0 | 8.0; 19.7 | 8,502 | 0.31, 0.31 | passed |
| 250,000 | main | 0.3% | 8.5; 31.8 | 14,777 | 0.70, 0.66 | passed |
| | d02051a1 | 0.1% | 9.5; 31.1 | 14,779 | 0.70, 0.70 | passed |
| 350,000, 16 shards | main | 0 | 26; 180 | 17,319 | 0.89, 0.82 | passed |
| | d02051a1 | 0 | 29; 209 | 17,125 | 0.90, 0.91 | passed |

- **The disk threads cost what they did before packing.** Trying noise added up to 0.6 cores on a full machine, and that run was the worst.
- **One run at 350,000 says little.** The same build had 209 and 3,650, and d02051a1 was incomplete too. That meant only that the consumer fell behind the retention of 8 s.
  In all those runs but the last, one sound node had far less work than the other, and so had probably handed off its partitions. That was not traced.
- **MQTT is 5% dearer, and its p99 a quarter lower.** The generator took 6% more in that run too. The sound nodes stayed on eight threads, where d02051a1 mostly had four to six.
- **At 250,000 nothing differs** but the median, and the pauses: 17 to 19 every 7 s, against 7 to 11 every 2.8 s. So the larger young generation gains nothing there.
- **Not measured:** the CPU of a whole cluster at light load after the fix, and shared reading with many links. Each turn asks every link, and a node of a large cluster has ten to sixteen.

## What stands in the way

| aim | what is left |
|---|---|
| p99 10 at 150,000 | It is 8 to 10 before the fault, and 11 to 15 in it, when the slower of two nodes counts. The hand-off's seconds have 22 and 23. |
| 21,000 a CPU-second, or 48 µs | A message takes 66. The kernel has 40% of the shards' time, and the rest is flat. Spacing and the compiler's traps might give a tenth each, and each costs the p99 that is the promise. |
| p99 20 at 250,000 | Quiet seconds have 12 to 19. In the hand-off's they have 36 to 54, and the generator's threads already wait for a core. |
| p99 20 at 350,000 | Nodes and generator take 29 to 30 of the 32 cores. It needs a machine for the generator. |
| p99 15 for devices | Seconds with no pause have 12 to 18. Pauses of 9 to 15 come every 5 s on each of the two nodes that every commit needs. |

## The light load, beside 0.5.0

The outside check's loads, on 32 cores, with three runs of each in turn. The host was busy in some: the last column is how many seconds its cores waited for it. Each of the three runs that failed had over 240.

| load | build | p99, ms | messages a CPU-second | the host's wait |
|---|---|---|---|---|
| no fault | 0.5.0 | 5.4; 7.0; 5.8 | 3,721; 3,589; 3,861 | 2; 65; 12 |
| | a9d12d309, which still tried to pack noise | 11.3; **26.2**; 5.8 | 3,544; 3,496; 3,786 | 174; 243; 51 |
| on a slow disk's streams | 0.5.0 | 7.1; **24.0**; 6.5 | 3,960; 3,317; 3,884 | 24; 460; 1 |
| | 2c48569df | **33.6**; 6.9; 6.8 | 3,013; 3,821; 3,572 | 698; 109; 1 |

On a quiet host the p99 is the same. A message costs 2 to 8% more CPU than in 0.5.0, by the runs that can be paired. Spares had already cost about 6% with a slow disk.

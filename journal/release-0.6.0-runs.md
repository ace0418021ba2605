# The runs of 0.6.0 on one machine

A model made these runs on a virtual machine with 32 EPYC cores, with [the documented loads](../docs/performance.md#the-loads). None is left out, and a repeat replaces no failure.
Where 0.5.0 (28b409d9) is given, the two builds ran in turn, each with its own load generator. Waits are in ms.
**The host's wait** is how many seconds the 32 cores together waited for the host. A run of two minutes has 3,840.

## The aims

| | aim | 0.5.0 | now | what stands in the way |
|---|---|---|---|---|
| 150,000 a second with a slow disk, p99 | 10 | 17.3; 14.6; 18.5 | 13.7; 13.7; 13.4 | In the fault [the slower of two nodes counts](outside-raft.md#what-stands-in-the-way), and the hand-off's seconds are worse. |
| its messages a CPU-second | 21,000 | 14,570; 16,147; 15,067 | 15,692; 15,418; 15,624 | The kernel has 40% of the shards' time, and the rest is flat. [Raft at its floor](raft-at-the-peak.md#what-is-left) would give 18,400, where a model in C has 31,000. |
| 250,000, p99 | 20 | 34.7; 27.9; 28.5 | 24.0; 27.9; 28.5 | The hand-off's seconds, and the collector's pauses. |
| 350,000, p99 | 20 | 290; 244; 352 | 139; 88; 133 | Nodes and generator take 29 to 30 of the 32 cores. |
| large batches, messages a CPU-second | Kafka's 108,000 | 57,458; 68,488; 71,088 | 60,488; 63,331; 57,696 | Each byte is written twice on three nodes. The loss since 0.5.0 was not profiled, and is probably [packing](store-packing.md). |
| transactions a second | 1,400 | 1,020, on another day | 1,299; 1,329 | Not traced. Two rounds of fsyncs gave about 1,800. |
| MQTT and HTTP over TLS at 100,000, p99 | 15 | 23 and 22 at best, on another day | 18.9 and 18.5 | Pauses of 9 to 15 come every 5 s on both nodes that a commit needs. |

**Every one is missed.** The p99 is lower at 150,000 and 350,000, and transactions are quicker. A message's CPU at the peak is within 0.5.0's range, and large batches are dearer.
On separate machines [other things decide](where-the-time-goes.md).

## The peak

The build is 3d0f80a77. All 18 runs passed their check, and the host took at most 1.2% of any.

| rate | build | p50 | longest wait | messages a CPU-second |
|---|---|---|---|---|
| 150,000 | 0.5.0 | 8.0; 7.5; 7.8 | 42; 42; 72 | above |
| | now | 6.7; 6.8; 6.7 | 47; 33; 35 | above |
| 250,000 | 0.5.0 | 9.1; 8.9; 9.3 | 115; 79; 102 | 15,120; 15,436; 14,866 |
| | now | 7.6; 7.8; 8.0 | 58; 75; 82 | 15,605; 15,353; 15,000 |
| 350,000 | 0.5.0 | 39; 40; 62 | 770; 659; 972 | 18,632; 19,334; 18,391 |
| | now | 29; 16; 23 | 442; 250; 417 | 18,291; 18,741; 18,250 |

Devices ran once each, on c4d305972, with a host's wait under 2. MQTT had 8,760 messages a CPU-second and a worst second of 26, and HTTP 7,180 and 24.
The two runs of transactions, on that build, had a p99 of 14.7 and 14.3.

## Large batches

| in order | messages a second | a CPU-second | replay, MB/s | the host's wait |
|---|---|---|---|---|
| 0.5.0 | 508,259 | 57,458 | 1,136 | 254 |
| e235e61b1 | 705,915 | 60,488 | 1,006 | 87 |
| 0.5.0 | 803,987 | 68,488 | 935 | 47 |
| e235e61b1 | 808,211 | 63,331 | 1,187 | 2 |
| 0.5.0 | 861,252 | 71,088 | 1,259 | 1 |
| e235e61b1 | 693,240 | 57,696 | 1,068 | 44 |

At like waits of the host, a message costs 12 and 19% more than in 0.5.0.

## The outside checker

No run lost, changed or repeated a message. Those that **failed** broke limits on time. The nodes' and the checker's logs of those runs were not kept, so the host is the likely cause and not a proven one.

| load | build | p99 before the fault | on its partitions | worst second | longest wait | messages a CPU-second | the host's wait |
|---|---|---|---|---|---|---|---|
| no fault | 025a3753a | 5.6, and 6.8 to a consumer | | 7.1 | 21 | 3,519 | 1 |
| slow disk | 0.5.0 | 5.6 | 7.2 | 8.6 | 17 | 3,768 | 4 |
| | 2ce0f7a57 | 5.4 | 6.3 | 9.9 | 25 | 3,856 | 1 |
| | 0.5.0 | 5.6 | 6.6 | 7.6 | 18 | 3,980 | 1 |
| | 2ce0f7a57 | 5.5 | 6.7 | 9.4 | 21 | 3,640 | 1 |
| | 0.5.0, **failed** | 52 | 39 | 192 | 243 | 3,795 | 358 |
| | 2ce0f7a57 | 5.8 | 6.6 | 9.5 | 17 | 3,552 | 4 |
| frozen disk | e235e61b1, **failed** | 71,859 | 16,570 | 76,264 | 76,284 | 4,691 | 4,077 |
| | e235e61b1 | 6.0 | 6.0 | 10.4 | 21 | 3,909 | 2 |
| | 025a3753a | 5.8 | 6.0 | 11.8 | 32 | 3,879 | 8 |
| failover | e235e61b1 | 7.2 | 12.9 | 184 | 239 | 3,034 | 155 |
| | 025a3753a | 5.9 | 8.2 | 111 | 213 | 3,303 | 2 |
| power cut, then a cut | e235e61b1 | 6.0 | 6.7 | 128 | 196 | 3,643 | 1 |
| | 025a3753a | 5.7 | 7.1 | 114 | 186 | 3,549 | 2 |
| sick node | e235e61b1 | 5.9 | 9.2 | 151 | 283 | 3,391 | 71 |
| | 025a3753a | 5.9 | 7.5 | 85 | 231 | 3,482 | 2 |
| slow disk at 300 a second | e235e61b1 | 8.4 | 9.5 | 15.6 | 17 | 393 | 12 |
| | 579e0a6cd | 7.7 | 8.5 | 10.8 | 20 | 443 | 0 |

With a slow disk a message costs about 4% more CPU than in 0.5.0, by the medians, and the ranges overlap. [Earlier pairs](outside-raft.md#the-light-load-beside-050) had 2 to 8%, and two more failures on a busy host. The frozen disk's failed run was a minute behind before its fault began.

| two faults: p99 on their partitions | 052359a1 | e235e61b1 | 2ce0f7a57, with a host's wait of 1 or 2 |
|---|---|---|---|
| a frozen disk, then a slow one | 7.0; 6.5; 7.5 | **failed** with 1,198, and 54.7 after the second fault, at a host's wait of 1,218; then 7.2 | 7.3, and 7.7 after the second fault |
| two slow disks at once | 7.7; 7.5; 6.9 | 9.9, worst second 28.6 | 7.3, and 6.9 |
| a power cut, then a slow disk | 7.6; 6.9; 7.1 | 8.8, worst second 101.8 | 8.3, and 6.9 |

The other loads take the majority away, so they must wait. All passed.

| longest wait (the host's wait) | 0.5.0 | e235e61b1 | c30556e46 | 2ce0f7a57, or as named |
|---|---|---|---|---|
| two of three nodes crash, with a limit of 5,000 | 4,617; 4,620; 4,762 (1) | 4,817 (1) | 3,936; 3,817; 4,430 (1) | 3,866 on 025a3753a (0) |
| a node returns with an empty disk, then an old one | | 16,287 (19) | | 15,992 (0) |
| two slow disks of three, then all lose power | | 3,153 (5) | | 3,534 (14) |

## Reads by key

Two runs of c4d305972, with a host's wait under 1. [Earlier runs](reads-by-key.md#the-numbers) were on three busy cores.

| | first read | then p50 | p99 | publishes' p99 beside them | aim |
|---|---|---|---|---|---|
| the latest of 10 million keys | 4,200; 4,640 | 5.6; 6.1 | 12.0; 12.8 | 6.0 to 7.1 | 20, met after the first read |
| a day among 300,000 events | 409; 392 | 19.7; 19.3 | 74; 68 | 5.4 to 6.3 | 500, met |
| among 3 million | 3,770; 3,780 | 161; 151 | 2,260; 886 | 4.9 to 5.7 | ten times as long: met by the first read and p50, **missed** by p99 |

Publishes alone had a p99 of 5.4 and 5.6. Memory was not measured.

## Queues

200 workers on 12 partitions, at 9697ca070. The host's waits in the three rounds were 63, 3 and 2.

| | jobs a second | a CPU-second | acknowledgments' p99 |
|---|---|---|---|
| Keelson | 108,836; 107,665; 139,477 | 32,665; 33,000; 47,756 | 9.7; 7.3; 6.3 |
| Kafka 4.4, with no fsync | 42,693; 47,195 | 4,716; 5,206 | 15.6; 14.6 |
| Keelson through a slow disk | 5,000, as offered | 3,680; 3,751; 4,047 | 6.8; 6.4; 6.0 |

Kafka's third run was cut from the output. By its count of jobs it was probably its best.

# Runs on one machine, before lanes

These are from when one thread served a node. [The guide](../docs/performance.md) has the present figures.

For 120 and 1,000 real machines, see [the fleet's page](fleet-chosen-machines.md). [Measuring it yourself](../docs/bench.md)
explains the load and the report.

| aim | measured | |
|---|---|---|
| Steady load: p99 at most 8 ms, and no more than Kafka's without fsync | 7.1 ms; Kafka 18.4 to 24.0 | met |
| Three times Kafka's messages for each CPU-second | 5.2 times | met |
| One disk at 2 s: affected p99 at most 1.5 times the healthy p99 | for 15 s, 1.11 to 1.23; for 30 s, 1.13, 1.79 and 1.26; 1.37 to 1.49 if it led the busiest partition | **missed** in one run |
| One disk slow for 30 s or frozen for two minutes: no second with a p99 over 20 ms | 12.7, 51.0 and 42.3 ms; frozen, 29.0 and 10.1. On other machines since, 9.0 to 12.9 in 17 slow runs | **missed** in three runs of the first five |
| 100,000 a second from 30,000 connections, one disk at 2 s, p99 under 20 ms | 10.5 ms on affected partitions; 12.3 to 13.1 at 150,000; 15.2 and 15.6 at 200,000, on 16 nodes | met |
| The same at 350,000 a second | 2.1 s; the ceiling is between 200,000 and 250,000 | **missed** |
| One partition at 50,000 a second, p99 under 20 ms | 15.9 to 17.7 ms on one machine; 10 to 145 on two others | **missed** in 11 of those 14 later runs |
| A rolling restart, p99 under 20 ms | 9.3 to 9.7 ms; 14 to 19 ms in the worst second | met |
| 2,000 streams created on 12 nodes within 10 s | 0.8 s | met |
| An idle node there under 3% of a core | 4.3 to 4.9% at first; then 1.9 to 2.8%, and 2.6 to 3.3% on the busiest (rough) | **missed** at first, and by the busiest node |

**The machine** was a virtual one (several of a kind, in turn) with 32 AMD EPYC cores, running nothing else, on a host with other tenants.
Its first touch of each page is very slow, so 48 GB were written to `/dev/shm` and deleted beforehand, which takes about 40 s.
Nodes and clients shared it, over loopback, on Java 25. **Data was in memory, with 2 ms added to each fsync.**
Messages average 1 KB, have three replicas, and are read by live consumers. Waits count from when a message
was due, and are in milliseconds. *Keelson* is commit 3a86a68 unless another is named, and *the baseline* is
f1fce15, the first version that worked. Every run of this series is reported, here or in the journal pages
linked below. None lost, duplicated or reordered a message.

## The latest runs

Every workload of the outside check, in milliseconds. The first figures of each cell are from 575a483, and those after the slash from 3ba5478, on another
machine. All 20 runs passed. In the slow disk's, the console was open in a browser and every node's metrics were read each second.

| | p99 before | affected | worst second | longest wait | messages a CPU-second |
|---|---|---|---|---|---|
| no fault | 6.9; 7.0; 7.1 / 7.0 | | 7.2; 7.6; 7.4 / 7.6 | 14; 15; 11 / 13 | 5,742; 5,712; 5,785 / 5,813 |
| 2 s fsyncs for 30 s | 7.4; 7.7; 7.1 / 7.4; 7.7 | 8.8; 9.4; 8.5 / 8.2; 9.0 | 11.6; 11.9; 9.8 / 9.3; 10.8 | 21; 20; 16 / 18; 17 | 5,827; 5,167; 5,686 / 5,508; 5,379 |
| frozen for two minutes | 6.7; 7.1 / 7.1 | 7.0; 7.0 / 7.9 | 9.5; 9.6 / 11.4 | 23; 22 / 19 | 6,020; 6,060 / 6,243 |
| 2 s fsyncs, light load | 7.9 / 7.1 | 7.8 / 7.2 | 11.9 / 13.2 | 15 / 15 | 520 / 622 |
| a power cut, then a network cut | 7.1 / 6.9 | 8.8 / 8.0 | 422 / 440 | 652 / 597 | 5,635 / 5,815 |
| two slow disks, then a power cut of all | 6.6 / 6.4 | 3,188 / 3,423 | 3,158 / 3,379 | 3,214 / 3,423 | 1,618 / 1,440 |
| an empty disk and an old one, while the leader is paused | 7.9 / 6.9 | 15,393 / 15,321 | 15,913 / 15,942 | 15,999 / 15,980 | 1,712 / 1,818 |

The last two check safety and have no limit on time. In the last, partitions wait for the paused node, which alone has their newest messages.

## Beside Kafka

6 nodes, 300 streams and 17,500 messages a second, for 30 s after 30 s of warm-up. The load came from an outside check with
150 stock Java producers. Kafka had its default of acknowledging from the page cache, so unlike Keelson it waited for no fsync.
Keelson's runs alternated with Kafka's. The baseline's are from an earlier series, in which Kafka's p99 was 17.4 to 20.0.

| | Keelson | Kafka, no fsync | the baseline |
|---|---|---|---|
| p50 | 4.8; 4.8; 4.9 | 5.0†; 4.3; 3.8 | 4.6; 4.6; 4.6 |
| p99 | 7.1; 7.1; 7.1 | 24.0†; 21.2; 18.4 | 7.0; 7.0; 7.0 |
| p99.9 | 10.4; 9.1; 8.5 | 33.0†; 29.6; 27.0 | 8.2; 8.2; 8.1 |
| longest wait | 22.3; 16.8; 15.2 | 41.5†; 39.5; 37.6 | 12.6; 19.0; 11.2 |
| p99 to a consumer | 8.7; 8.7; 8.8 | 25.0†; 21.9; 19.1 | 8.5; 8.5; 8.5 |
| messages a CPU-second | 5,988; 6,043; 5,892 | 1,119†; 1,154; 1,166 | 5,259; 5,413; 5,292 |
| peak resident a node, MB | 613; 595; 619 | 1,463; 1,409; 1,458 | 575; 573; 573 |

† The host was short of CPU: the cores waited for it 74 s in all, against 5 and 12 s in Kafka's other runs and under 1 s in Keelson's.

Kafka has the lowest median, that run apart. Keelson handles 13% more for each CPU-second than its baseline, for 0.2 ms
on the median and a somewhat worse p99.9. The nearest command is:

    bin/keelson bench --local 6 --under /dev/shm --streams 300 --producers 1500 --rate 17500 --warmup 30

## A slow disk

The same load and clients, with one node's fsync at 2 s for the last 15 s of 20. The worst second is normally the one
in which it hands off its 50 partitions. Runs alternated with 29863a3, whose nodes
[discarded their compiled code](node-first-hand-off.md) in that second.

| | p99 before | affected | the rest | worst second | longest wait | messages a CPU-second |
|---|---|---|---|---|---|---|
| **68e3ccb** | 7.3; 7.2; 7.1 | 8.3; 8.0; 8.7 | 7.8; 7.5; 7.2 | 9.6; 9.7; 10.1 | 15.8; 17.9; 17.6 | 5,500; 5,535; 5,630 |
| 29863a3 | 7.2; 7.3; 6.9 | 9.7; 12.5; 11.7 | 8.3; 8.3; 7.8 | 13.2; 21.0; 16.8 | 21.5; 33.5; 33.4 | 5,060; 4,621; 5,020 |
| 68e3ccb, busy host | 7.5; 10.1†; 7.8† | 8.6; 10.0†; 9.7† | 7.9; 8.8†; 8.5† | 10.8; 27.6†; 11.0† | 15.5; 40.0†; 17.2† | 5,169; 5,261; 5,252 |
| 29863a3, busy host | 7.3; 7.4; 52† | 10.4; 12.3; 539† | 8.7; 10.4; 67† | 16.1; 16.8; 581† | 24.7; 30.4; 607† | 4,767; 4,615; 4,297 |

† The lower two rows came first, and were repeated because the host ran short of CPU. In a marked run and the load that followed it,
the cores waited 114 to 452 s in all, against 1 to 6 s otherwise. The 27.6 came before the fault, and that run's last second was at 21.

With the fault aimed at the leader of the busiest partition, for 7 s, affected p99 was 9.9; 10.4; 9.7 against 7.1; 7.0; 7.1,
and the worst second 11.6; 12.3; 10.5. Spiky disks, 40 ms disks, bursts, large messages, a consumer replaying everything
and two slow nodes each kept the worst second [between 10 and 15.1 ms](node-first-hand-off.md), in one run each.

Longer faults were run at 722b7ed, and **three of these six runs failed** the outside check's limit of 20 ms on the worst second.
The slow disk takes 2 s for 30 s, while every node's metrics and the cluster's status are read each second. The frozen one
blocks every write for two minutes. The light load is 300 messages a second on 3 nodes and 6 streams, with the same slow disk and no such limit.

| | p99 before | affected | catching up | the rest | worst second | longest wait | peak MB |
|---|---|---|---|---|---|---|---|
| slow | 8.6; 8.1; 7.6 | 9.7; 14.5; 9.6 | 9.2; 10.2; 7.9 | 8.6; 9.9; 7.8 | 12.7; **51.0**; **42.3** | 23.4; 77.6; 68.2 | 638; 693; 658 |
| frozen | 6.7; 6.9 | 8.2; 7.4 | 10.3; 7.9 | 8.6; 7.2 | **29.0**; 10.1 | 43.9; 19.9 | 679; 695 |
| slow, light load | 7.2 | 8.3 | 5.7 | | 11.5 | 17.4 | 405 |

Each failure is one second, and none is the hand-off's: they came 26 and 28 s into the slow disk's fault, and 23 s after the frozen one
thawed. The load was never sent as much as 11 ms late, and the cores waited for the host 1 to 6 s in each of those runs.
A run with no fault, in the same series, had a p99 of 7.0 and a worst second of 7.4.

**Their cause is not proven, and they have not come back.** On three fresh machines, 17 more runs of the slow disk, at 1fa3482 and 3811a17, all passed:
affected p99 was 7.8 to 9.7 ms, and the worst second 9.0 to 12.9. So did five runs of 44 s at 79d3734, with 7.3 to 8.1 and 9.5 to 10.3;
a sixth was cut off by a time limit with no result. The frozen disk has since passed [three times](#the-latest-runs).
[The search](node-bad-second.md) found two ways in which a host makes bad seconds:

- One machine's host slows every process for about a tenth of a second, every two minutes. That second's p99 is 31 to 35 ms, with or without a fault.
- When the disks take memory that was never touched, the log's syncs queue behind those of segments. Provoked on purpose, that gave an affected p99 of
  16.3; 17.1; 15.8 and a worst second of 19.1; 22.3; 19.8. Segments now go to the device in small pieces, which gave 11.3; 10.4; 10.7 and 16.2; 16.4; 14.7.
  They are also [paced](store-gentle-syncs.md), which matters on a volume whose throughput is capped.

Earlier commits, on another and mostly busy machine, failed all seven such runs with a worst second of 25 to 34 ms, also for no cause that was found.

Add `--faults '3 slow 2 2000'` to the command above, or `'2 freeze 1; 37 heal 1' --seconds 47` for the run below,
in which every write blocks. There p99 was 7.1 before, 10.3 on affected partitions and 10.7 as they caught up.

![A frozen disk, with each mechanism removed](mechanisms.svg)

The journal has [what each mechanism is worth](stream-what-each-mechanism-is-worth.md),
[the first hand-off](node-first-hand-off.md) and [G1 against ZGC](node-collector.md).

## Failover

The same load and clients, at 722b7ed, for 110 s. One node loses power at 5 s and starts again at 35. Another is cut off
from its peers, but not from its clients, from 65 to 95 s. All three runs kept to the limits: a p99 of 20 ms, and no wait over 1 s.

| p99 before | affected | catching up | the rest | second of the power cut | second of the network cut | longest wait |
|---|---|---|---|---|---|---|
| 7.3; 7.6; 7.0 | 11.2; 9.9; 8.8 | 10.0; 12.5; 8.8 | 7.9; 8.6; 7.3 | 139; 163; 120 | 536; 434; 448 | 641; 594; 599 |

The next second's p99 was 10 ms or less each time, and no partition changed leader unless it had a replica on one of the two nodes.
The second run also had one second at 69 ms, 6 s after the first node was started again. Its cause is not known, and one more run did not have it.

## The ceiling

    bin/keelson bench --local 12 --under /dev/shm --streams 2000 --producers 30000 --rate 150000 \
        --warmup 24 --seconds 12 --faults '2 slow 2 2000' --patience 10

![p99 against rate for Keelson, its baseline and Kafka](p99-by-rate.svg)

Each request holds one message. "Late" is the p99 of the generator's own lateness, which is part of the waits.
The plot has the worst run at each rate.

| | nodes | a second | p50 | p99 | p99, affected | its worst second | longest wait | late | messages a CPU-second |
|---|---|---|---|---|---|---|---|---|---|
| Keelson | 12 | 100,000 | 5.2 | 8.9 | 10.5 | 12.5 | 26.1 | 1.0 | 9,608 |
| | 12 | 150,000 | 5.5 | 10.3 | 12.3 | 13.4 | 22.4 | 1.3 | 12,155 |
| | 12 | 150,000 | 5.5 | 11.2 | 13.1 | 17.7 | 28.3 | 1.7 | 11,862 |
| | 12 | 150,000 | 5.4 | 10.5 | 12.5 | 16.2 | 32.8 | 1.5 | 12,328 |
| | 16 | **200,000** | 6.1 | 12.8 | **15.6** | 20.2 | 31.7 | 2.0 | 11,311 |
| | 16 | **200,000** | 6.1 | 12.8 | **15.2** | 23.5 | 44.3 | 2.0 | 11,293 |
| | 16 | 250,000 | 7.5 | 23.0 | 30.4 | 45.9 | 81.0 | 4.9 | 13,454 |
| | 18 | 350,000 | 58.3 | 1,440 | 2,120 | 2,640 | 3,490 | 57.1 | 16,420 |
| the baseline | 12 | 150,000 | 5.2 | 17.3 | 24.0 | 39.5 | 69.1 | 3.6 | 10,247 |
| Kafka, no fsync, no fault, older generator | 6 | 25,000 | 12.5 | 30.4 | | | 65.6 | 2.9 | |
| | 6 | 50,000 | 24.0 | 158 | | | 358 | 4.9 | |
| | 6 | 100,000 | 133 | 531 | | | 1,440 | 18.9 | |

At 200,000 the affected partitions' worst second is over 20 ms, though the run's p99 is not. At 350,000 the machine does not keep
up: the last second acknowledged 286,000, and the generator itself was late. Even then no publish was retried, and no partition without
the slow disk changed leader. Nothing was run between 250,000 and 350,000.

**The number of nodes matters.** On 12, 200,000 misses: affected p99 was 29.2 at 51cefdc, and 41.2 and 51.2 at bea8287 and edf7db1. At 250,000
those three had 29.8 on 16 nodes, and 77.3 and 42.1 on 14. The host was short of CPU in three of the four runs of the later two commits.
The journal has [those runs, and what raised the ceiling](node-bottlenecks.md).

**Part of the rise is the generator's.** Until 964700d it took more of the machine, and affected p99 was 12.5 to 13.7 at 100,000 and 57.1 at 150,000
(commit 1051643). The baseline's row has the present generator, so it is the fair comparison, but it is a single run.

Kafka's rows were **not repeated with the present generator**, and the host was busy then: each core waited for it about 4% of the time, against
under 0.3% in the other rows. So they are on the high side. Its brokers had 3 GB heaps and default thread counts, and were not tuned. One cluster took the three
rates in turn for 10 s each, through `--bootstrap HOST:PORT --create`, after warm-ups of 30, 15 and 15 s.
To draw your own runs, save each with `--out` and use `bench plot --by-rate`.

## One hot partition

    bin/keelson bench --local 3 --under /dev/shm --streams 1 --producers 1000 --rate 50000 --seconds 12

| | p50 | p99 | worst second | longest wait | messages a CPU-second |
|---|---|---|---|---|---|
| edf7db1 | 5.3; 5.9; 5.4 | 15.9; 17.7; 17.3 | 21.5; 22.0; 21.1 | 28; 31; 24 | 27,229; 25,815; 27,159 |

Those runs alternated with bea8287, whose leader had no [threads to help write its answers](node-bottlenecks.md). It had a p99 of
33.2; 45.0; 39.5, and carried 30,663; 29,280; 31,522 a CPU-second. Both commits are from before lanes, which replaced
those threads. The leader's loop was about 90% busy, so 50,000 was near one partition's limit.

**That result did not hold on other machines.** At the limit, a few percent of CPU decide the tail. Four alternating runs on one gave a p99 of 22.5; 10.1; 23.5; 70.9
at 1fa3482, and 14.0; 11.5; 39.5; 53.5 at 8e86705. Six runs of 51d7e06 on another gave [50 to 145](store-gentle-syncs.md#what-pacing-costs).

## A rolling restart

    bin/keelson bench --local 6 --under /dev/shm --streams 300 --producers 1500 --rate 17500 \
        --seconds 48 --faults '1 roll 3'

All six nodes restarted in each run. No publish failed; about 2,550 were sent on to a new leader and repeated there.

| | p99 | p99.9 | worst second | longest wait |
|---|---|---|---|---|
| 68e3ccb, one run of 48 s | 9.5 | 15.9 | 15.2 | 33.2 |
| 6cf213a, which left before a dozen producers had found their new leaders | 9.7; 9.3 | 18.5; 15.6 | 18.9; 14.3 | 127; 266 |

The journal has [the causes](node-rolling-restart.md) of a worst second that was once 172 ms.

## Many partitions, and none busy

    bin/keelson dev --nodes 12
    bin/keelson bench create --streams 2000

All 2,000 had leaders after 0.8 s. From 10 to 20 s later, the nodes each used 4.6 to 6.6% of a core, some of
it probably still compiling. On three 8-core machines that each ran all 12 nodes, it took two and a half minutes to
settle, at 1.4 to 1.8%, 2.3 to 3.1% and 3.1 to 3.9% (commit ed1e4e6). Idle replicas have since stopped getting ticks, which
took off [a quarter to a third](node-bottlenecks.md). In three rough runs on a busy machine, the mean was then 4.3 to 4.9% in the first minute
and 1.9 to 2.8% in the second, with the busiest node at 2.6 to 3.3%. On [machines of their own](fleet-chosen-machines.md), idle nodes used 2.4 to 2.9%.

## TLS

    bin/keelson secure --out secrets 127.0.0.1
    bin/keelson bench --local 6 --under /dev/shm --streams 300 --producers 1500 --rate 17500 --seconds 8 \
        --config secrets/admin.conf -- --security secrets/nodes/127.0.0.1

| | p50 | p99 | messages a CPU-second |
|---|---|---|---|
| plain | 4.2; 4.2 | 6.1; 6.3 | 7,084; 6,744 |
| TLS for clients and between nodes | 4.4; 4.4 | 6.7; 6.5 | 5,535; 5,380 |

It costs 0.3 ms, and 27% more CPU for each message.

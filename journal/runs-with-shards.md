# Runs on one machine, with shards

These are of builds before 0.4.0. [The guide](../docs/performance.md) has the present figures, and [another page](earlier-runs.md) has runs from when one thread served a node.

**The machine** is a virtual one with 32 AMD EPYC cores, running nothing else, on a host with other tenants. Nodes and clients share it,
over loopback. **Data is in memory, with 2 ms added to each fsync.** Messages average 1 KB, have three replicas, and are read by live
consumers, except in the test of batching. Waits count from when a message was due, and are in milliseconds. Semicolons separate runs.
The host takes up to a sixth of the CPU at times, and *stolen* says so where it was over 2%.
A figure marked † was measured before [there were shards](shards.md), and has not been measured again.
Only those marked ‡ are of [the flat publish path](flat-path.md).

| load | aim | measured | |
|---|---|---|---|
| 17,500 a second from stock clients, 6 nodes | p99 of 5.5 | 6.5; 6.0 ‡. Kafka: 21.4 | **missed** |
| the same, messages a CPU-second | 7 times Kafka's 1,114 | 3,713; 3,912 ‡ | **missed** |
| the same, one disk at 2 s for 30 s | p99 under 20 in every second | 8.5 on its partitions, 9.1 in the worst second, 715 MB resident | met |
| 100,000 a second, one thread stopped for 300 ms | no wait over 500 | 315; 317; 327; 316; 318 | met |
| 150,000 a second from 30,000 connections, 3 nodes, one disk at 2 s | p99 of 10; 21,000 a CPU-second | 17.7; 17.0; 16.2, with a worst second of 39 to 47, and 14,776; 14,844; 15,487 ‡ | **missed** |
| 60,000 a second from stock clients that each write to 30 partitions | p99 of 15, and 20 to a consumer | 13.5 and 18.2, in one run ‡ | met |
| eight times 15,000 a second, for 1 s in 6 (`--burst 6,1,8`) | p99 under 20 | 37, in one run ‡ | **missed** |
| 200,000 a second from 30,000 connections, 3 nodes, one disk at 2 s | p99 under 20 | 17.0; 20.2; 30.4 on its partitions, the last with 2% stolen | **missed** |
| the same at 350,000 | p99 under 20; 30,000 a CPU-second | 196; 17,760 a CPU-second | **missed** |
| 60,000 a second from stock clients, one disk at 2 s | p99 under 20 | if each writes to 3 partitions, 12.6; 12.7; 12.8, and once 44 before the fault. To 30: 15.1; 50.7; 18.3. To 300: 74; 142; 86 | **missed** |
| one partition at 150,000 a second from 3,000 connections | p99 under 20 | 9.3; 8.7; 9.3 | met |
| HTTP at 100,000 a second from 30,000 connections, 3 nodes | p99 under 20 | 12.5; 14.6; 13.7 | met |
| an overload | 90% of the best rate, no leader moves, back under 20 within 5 s | 84%; none moved; back at once | **missed** |
| an hour with retention deleting | nothing creeps up | [failed](#an-hour-with-retention-deleting) on noisy machines | **missed** |
| producers that batch | ahead of Kafka without fsync | behind in CPU and in replay | **missed** |

Kafka has its default of acknowledging from the page cache. Its run at 17,500 a second was made while the host was short of CPU.

## Light load

The figures are from an outside check with 150 stock Java producers, over 10 s after 24 s of warm-up. The nearest command is:

    bin/keelson bench --local 6 --under /dev/shm --streams 300 --producers 1500 --rate 17500

Add `--faults '3 slow 2 2000'` for the slow disk.

## A stopped thread

Three nodes take 100,000 messages a second for 600 streams. The busiest thread of one node is stopped for 300 ms in the middle of its work, as a
hypervisor might stop it. In five runs of five no leader moved, no publish was sent again, and the longest wait was 327 ms.

## The peak on three nodes

    bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate 350000 \
        --topic-setting retention.ms=5000 --seconds 15 --faults '3 slow 2 2000' -- --memory 8g

Each request holds one message. The nodes and the load together nearly fill the machine from 250,000 a second.

| a second | p99 on the slow disk's partitions | messages a CPU-second | stolen |
|---|---|---|---|
| 200,000 | 17.0; 20.2; 30.4 | 13,797; 12,996; 12,482 | 0; 0.4; 2.3% |
| 250,000 | 52 | 14,233 | 1% |
| 350,000 | 196 | 17,760 | none |
| 200,000 with TLS | 719, with the load generator 704 late | 10,821 | none |

Every publish was answered and checked. The highest rate that has passed three runs of three is 150,000 (14.9; 18.1; 18.5), before the last changes to the threads.

**Memory.** A node whose disk stops writes into memory until it has handed off its partitions, which takes about 3 s. A quarter of `--memory`
is for that, so give it 16 times what the node writes in a second. With less than half of that, the node's log says so and names a size.

## An overload

    KEELSON_JAVA_OPTS=-Dkeelson.maxThreads=1 bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 \
        --rate 35000 --burst 25,5,8 --seconds 44 --topic-setting retention.ms=30000 -- --memory 8g

The nodes are held to one thread, so that the machine can offer twice what they carry. For 5 s they were offered 280,000 a second, and answered 145,000. Their best second,
174,000, came afterwards. No leader moved, the backlog was gone 7 s later, and p99 was under 20 from then on. That is one run.

## An hour with retention deleting

The one long run failed. Three shared virtual machines, with 5 to 10% stolen, took 50,000 a second. Nodes were found sick 13 times, so clients gathered on one until it reached
its limit of open files, and from the 49th minute publishes waited for minutes. The checker found nothing lost, but could not read everything before it expired. Resident memory rose by 125 to 179 MB.
It was made before the present rule for sick nodes, and has not been repeated. [The journal](an-hour-on-noisy-machines.md) has the details.

## One hot partition

    bin/keelson bench --local 3 --under /dev/shm --streams 1 --producers 3000 --rate 150000 --seconds 12 \
        --topic-setting retention.ms=5000 -- --memory 8g

The p50 is 6 ms, and a CPU-second carries about 26,000 messages.

## Producers that batch

Eight of Kafka's `ProducerPerformance` write 128 KB batches to 48 partitions on three nodes, and `ConsumerPerformance` then replays them.

| | Keelson | Kafka, no fsync |
|---|---|---|
| messages a second | 766,000 | 728,000 |
| messages a CPU-second | 65,000 | 101,000 |
| replay, MB/s | 1,007 | 1,110 |

That is one run of each, one after the other. The producers take about half of the machine.
Keelson writes each batch [twice](store-log-as-the-store.md), to its log and to a segment, and checks every entry that it replays.

## Replay and repair

    bin/keelson bench history --under /dev/shm OPTIONS

Three default nodes hold single messages of 1 KB, and take 8,750 a second meanwhile, or 3,000 with one stream. Their p99 is 6 to 7 ms with nothing else to do.

| options | replay from one node, MB/s | p99, ms | refill, MB/s | p99, ms |
|---|---|---|---|---|
| `--gigabytes 3` | 518; 629 | 9; 11 | 585; 618 | 12; 18 |
| `--gigabytes 0.3 --fill-rate 30000` | 857 | 10 | 277 | 15 |
| `--streams 1 --delay 1 --rate 3000 --fill-rate 80000`, with 1.5; 3 GB | 468; 521 | 9; 11 | 441; 526 | 10; 13 |
| `--gigabytes 2 -- --disk-caps 1000,16000` | 614 | 9 | 319 | 12 |
| `--gigabytes 0.6 --fill-rate 40000 -- --disk-caps 125,3000` | 79 | 9 | 54 | 11 |

Each figure is one run, on 16 or 32 cores. The pace takes about a second to rise, which is most of the smallest refill. The worst second of any of these refills had a p99 of 30 ms.
With only five cores for the three nodes and the load, p99 was 30 to 40 ms while the new node started.

## TLS and floods

The journal has [what TLS cost](tls-in-lanes.md) †, and [what a flood does to other clients](floods.md).

# The fleet at 350,000 a second

These are of builds before 0.3.0. [The guide](../docs/performance-fleet.md) has the present figures.

These figures are for 350,000 messages a second on shared virtual machines, **taken as they came, with none left out**. Nothing was lost,
duplicated or reordered in any run. **Most of the targets for latency were missed.** The runs were made before [the present threads](shards.md).

| | target | measured | |
|---|---|---|---|
| 24 nodes with capped disks, one of them slow: p99 on its streams | 20 ms | 30 and 49 ms, where the bare network's was 16 and 12 | **missed**, though they carry the load |
| 120 nodes, one with 2 s fsyncs: p99 on its streams | 20 ms | 45 ms, and 33 before the fault | **missed** |
| one with a disk held to 20 operations a second | 20 ms | 20.6 ms | **missed** |
| one that loses 5% of its packets | 20 ms | 14.0 ms | met |
| one that is 15 ms further away | 20 ms | 42 ms | **missed** |
| one with a starved CPU | 20 ms | 27 ms | **missed** |
| p99.9 over all streams, in the run with those five faults | 20 ms | 31 ms; p99 was 17.3 | **missed** |
| the longest wait when a rack of 40 is cut off | 1 s | 1.5 to 1.9 s, or as long as the cut if clients keep a 10 s timeout for connecting | **missed** |

[The journal](fleet-as-they-come.md) has every run, the failed ones too.

## The machines and the load

The hosts are AMD EPYC, shared with other tenants. All traffic goes through a tunnel in user space, which costs about as much CPU as Keelson does, so
the network is slower than a real one. Speeds vary from run to run, and processors by up to a factor of two between machines.
The hosts took 1 to 9% of the median machine's time, and 21 to 38% of the worst one's. Which machines suffer changes by the minute.

The load is that of [bench.md](../docs/bench.md): 2,000 streams of one partition, 30,000 producers, messages of 1 KB, one to a request, and a live consumer that reads and checks everything.
It comes from 24 or 30 further machines. A wait counts from when the message was due. A node's streams are those with a replica on it.

**The bare network** is `bench echo` on the same machines just before, with the same connections and rate. A publish makes two such round trips and one fsync, and one that is
forwarded makes three round trips. So 20 ms is hard to reach once the bare p99 is 8.

## Few nodes, with capped disks

Each node has 8 cores, `--memory 2g`, and a disk held to 125 MiB/s and 3,000 operations a second. The leader of the busiest stream gets 2 s fsyncs for 25 or 30 s.
The disks' own fsync takes under a millisecond; adding 2 ms makes them more like network volumes. Each column is one run. Those with 2 ms are of a build from just before sick nodes were detected.

| nodes | 24 | 24 | 32 | 32 |
|---|---|---|---|---|
| added to each fsync | 2 ms | nothing | 2 ms | nothing |
| **p99, ms** | | | | |
| the bare network | 16.2 | 11.7 | 8.0 | not run |
| the slow node's streams, before its fault | 28.5 | 34.7 | 38.6 | 38.6 |
| with the slow disk | **30.4** | **49.0** | **39.5** | **41.2** |
| all streams, the whole run | 33.2 | 48.0 | 31.8 | 37.0 |
| **for each message**, over its three replicas | | | | |
| bytes written to the devices | 7,520 | 7,590 | 7,570 | 7,660 |
| operations, counting flushes | 0.12 | 0.16 | 0.16 | 0.20 |
| CPU, with the consumer's read | 107 µs | 116 µs | 123 µs | 128 µs |
| **the busiest node** | | | | |
| MiB written a second | 116 | 117 | 90 | 90 |
| operations a second | 2,120 | 2,530 | 2,070 | 2,490 |
| cores used by Keelson | 1.7 | 2.0 | 1.7 | 1.7 |

**The disks allow hardly fewer than 24.** The busiest is at 93% of its cap, so there is no room for a dead node's share, and a node that has fallen behind
catches up slowly. Use 32.

**No count or rate that was tried met 20 ms.** At half the rate, 24 nodes had 24 and 51 ms. All but one of these runs were over 20 ms before the fault too. The waits follow the
time that the hosts take: in the first run at half the rate, p99 was 19.7 ms on streams whose three machines each lost under a tenth of their time, and 26.7 ms where all three lost more.
[On quieter machines](fleet-chosen-machines.md), with a bare p99 of 5 ms, an earlier build had 13.7 ms on 120 nodes.

## One sick machine in 120

Each node has 4 cores, default settings, and 2 ms added to each fsync. They are in three racks. Five nodes are made sick in turn, each for 25 s, and each holds 50 partitions and leads about 16.
But for the first, the faults come from outside the process, and loss and delay apply to all that the machine sends, to clients too.

This is one run of 190 s. The bare network's p99 was 7.5 ms. Waits are in ms.

| fault | p99 in the 8 s before | p99 in the fault | in its last 10 s | the longest wait | found after | leader changes: on its streams, and on all others |
|---|---|---|---|---|---|---|
| 2 s fsyncs, on the leader of the busiest stream | 32.5 | **45.0** | 30.4 | 100 | 2 s | 13, 28 |
| its disk held to 20 operations a second | 15.2 | **20.6** | 18.9 | 54 | 1 s | 16, 4 |
| 5% of its packets lost | 12.3 | **14.0** | 12.0 | 376 | 1 s | 17, 16 |
| 15 ms added to what it sends | 15.9 | **42.1** | 17.3 | 212 | 1 s | 16, 35 |
| 32 busy processes on its 4 cores | 12.8 | **27.3** | 26.2 | 118 | 3 s | 48, 30 |

- The changes on other streams include the previous node taking its partitions back. The 1,750 streams that no fault touched had 90 in the whole run, and a p99 of 15.6 ms.
- The first node was doing badly before its fault: a node that shares its busiest stream had just been found sick. That made two bad machines of three.
- The delay's p99 comes from the second in which the node was found and gave up its clients.
- **A mildly starved node is found late, and can relapse.** In three other runs it took 4 to 15 s. In this one it looked well once it led nothing, took its partitions back after 16 s, and gave them up again.
- **Three other nodes were called sick**, five times in all. Two had lost 15 to 19% of their time to the host, and one none. Links between nodes with no fault of ours were dropped for silence ten times. The longest wait of the run, 1.1 s, was on a stream that no fault touched.

[Three earlier runs](fleet-as-they-come.md#sick-nodes), made while the detector was being tuned, had much the same figures, except that the first never found the loss.

## A rack is cut off

Forty of those 120 nodes are cut off at once, for 14 or 20 s. They lead a third of the partitions.

| cut off from | the clients' timeouts for a request, and for connecting | the longest wait | leader changes |
|---|---|---|---|
| the other racks only, twice | 30 s, 10 s | 1.5 and 1.6 s | 718 and 680 |
| the clients too | 0.5 s, 10 s | 21.8 s: until it was back | 715 |
| the clients too | 0.5 s, 0.2 s | 1.9 s | 649 |

Nearly all partitions have new leaders within a second, and hardly any changes twice. Much of the wait seems to be the clients'. A third of the nodes that they may ask for the new leader are in the lost rack,
and each such try costs a back-off, or the whole timeout for connecting. See [what to set](../docs/deploying.md#failover-and-clients).

## Measured on earlier builds

These have not been repeated since nodes began to use several threads. [The journal](fleet-chosen-machines.md) has their conditions.

| | |
|---|---|
| [growth](fleet-chosen-machines.md#growth) | From 12 nodes to 120, CPU for each message stayed within 9%, at 124 to 135 µs. An idle node used under 3% of a core. The present runs on 120 nodes used about 200 µs, on machines whose bare round trip was longer too; we have not told the two causes apart. |
| [power cuts](fleet-chosen-machines.md#power-cuts) | 27 cuts of one node and 17 of all twelve lost nothing of 16 million messages. |
| [a thousand nodes](fleet-chosen-machines.md#a-thousand-nodes) | All were ready 36 s after starting at once, on machines of one core. |

## On your own hosts

List the nodes in one file and the load machines in another. Twenty-four of 4 cores can offer this load.

    # 24 or 32 nodes. Add FLEET_FSYNC_MS=0 if the disks are real network volumes.
    FLEET_SCALE=120 FLEET_WARMUP=45 FLEET_SECONDS=70 FLEET_SERVER_OPTIONS='--memory 2g' \
        FLEET_FAULTS='20 slow 24 2000; 50 heal 24' bin/fleet run nodes.txt loaders.txt

    # 120 nodes, with the faults that a node can do to itself.
    FLEET_RACKS=3 FLEET_WARMUP=30 FLEET_SECONDS=190 FLEET_FAULTS='15 slow 63 2000; 40 heal 63; 50 freeze 88; 75 heal 88;
        85 lossy 41 5; 110 join 41; 120 delay 12 15; 145 join 12; 155 starve 100 9; 180 resume 100' \
        bin/fleet run nodes.txt loaders.txt

    # A rack.
    FLEET_RACKS=3 FLEET_SECONDS=45 FLEET_FAULTS='10 cut 1-120/3; 32 join 1-120/3' \
        FLEET_BENCH_OPTIONS='--request-timeout 500 --connect-timeout 200' bin/fleet run nodes.txt loaders.txt

The runs here called the script's steps on each host, rather than `run`, which does the same over ssh. They left all faults but `slow` to the platform, at those seconds:

    bin/fleet node INDEX HOST...                 # on each node, and beside it: bin/fleet echo-server
    bin/fleet create HOST...                     # once; wait for it
    bin/fleet echo I/N EPOCH HOST...             # on each load machine
    bin/fleet load I/N EPOCH HOST...             # likewise; and once: bin/fleet faults EPOCH HOST...
    bin/fleet report load load-*.json.gz

Read `/proc/diskstats`, and the stolen time in `/proc/stat`, while it runs. Stop every node of one cluster before starting another on the same hosts, and check `lateness_p99_ms` on each load machine.

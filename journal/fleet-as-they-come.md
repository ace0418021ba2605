# The fleet on machines as they come

**The problem.** [The earlier figures](fleet-chosen-machines.md) were for 120 nodes chosen for being quiet, with disks that had no cap. Users have neither.
This page has every run made for [the figures at 350,000 a second](fleet-at-full-load.md), in order. All passed their check of what was read. "Stolen" is the share of a node's time
that its host took: the median node's, and the worst one's. Waits are in ms.

## Capped disks

Nodes of 8 cores, with 125 MiB/s and 3,000 operations a second. The first build is c897ac0. The two changes to the store are explained in [volumes with caps](store-capped-volumes.md).

| run | nodes | rate | added to an fsync | build | stolen, % | bare p99 | slow node's p99: before | in its fault | all streams: p50, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 6 | 87,500 | 2 ms | first | 3, 12 | 7.8 | 35.4 | 70.9 | 12.8, 49.0 |
| 2 | 6, with no caps | 87,500 | 2 ms | first | 6, 19 | | 26.2 | 49.0 | 14.0, 34.7 |
| 3 | 6 | 87,500 | 2 ms | a lower pace alone | 11, 26 | | 161 | 419 | 19.7, 290 |
| 4 | 6 | 87,500 | 2 ms | even pace | 12, 20 | | 192 | 53.5 | 18.1, 136 |
| 5 | 32 | 350,000 | 2 ms | even pace | 9, 27 | 8.0 | 38.6 | 39.5 | 13.4, 31.8 |
| 6 | 24 | 350,000 | 2 ms | even pace | 5, 26 | 16.2 | 28.5 | 30.4 | 14.0, 33.2 |
| 7 | 32 | 350,000 | | even pace | 6, 30 | | 50.1 | 91.9 | 16.2, 74.0 |
| 8 | 24 | 175,000 | 2 ms | and sick nodes | 9, 25 | 8.0 | 16.6 | 24.0 | 12.3, 24.5 |
| 9 | 32 | 350,000 | | and spaced syncs | 9, 36 | | 38.6 | 41.2 | 10.8, 37.0 |
| 10 | 24 | 350,000 | | the same | 8, 23 | 11.7 | 34.7 | 49.0 | 13.7, 48.0 |
| 11 | 24, default memory | 175,000 | | the same | 8, 33 | 9.5 | 37.0 | 51.2 | 9.5, 33.9 |
| 12 | 24 | 350,000 | 2 ms | first, again | 8, 38 | | 84.3 | 169 | 18.1, 67.9 |

- Run 4 had a warm-up of only 20 s, and its log was probably still growing. From second 11 its disks wrote evenly.
- We expected the CPU to be the limit at 24 nodes. Keelson used under two of the eight cores, and no thread was much over half busy. No profile was taken.
- We expected half the rate to meet 20 ms. Stolen time did not fall with the load, and nor did the waits by much. We read it as a cost for each time that a thread wakes, which
  would also count against handing work between threads; that was not tested. So clusters of 48 or 64 were not tried.
- In run 10 the consumers on one load machine fell up to 6.5 s behind. We did not find out why.
- Runs 9 to 11 had 260 to 320 leader changes each, of which the slow disk explains under a hundred. The balancer moved some for traffic. The detector called one to three nodes sick in
  each, all but one of them machines that lost 17% of their time or more, and run 10 dropped one link.

## Sick nodes

A rehearsal on six nodes at 17,500 a second found loss, delay and CPU hogs within 2 s each. It also called a node with 19% stolen time sick three times, and one other once.
Its faults were a second or two off their windows, so its p99s (28, 100 and 30 ms) are rough. A rack cut from its peers cost 460 ms.

Then 120 nodes of 4 cores, the same machines throughout. Each cell is the p99 on the node's streams over the fault's 25 s, and how soon the node was found sick.
The faults from outside began up to half a second early, so their figures include the second before.

| run | A | B | C | D |
|---|---|---|---|---|
| the detector | as [first built](peer-sick-nodes.md) | and lost heartbeats | late at 4 times the others' 95th percentile; a far peer is late sooner | as it is now |
| stolen, % | 6, 25 | 2, 38 | 1, 28 | 1, 21 |
| the bare network's p99 | 12.8 | 8.3 | 7.5 | 7.5 |
| 2 s fsyncs | 28.5 | 52.3 | 52.3 | 45.0 |
| 20 operations a second | 25.6 | 22.0 | 17.7 | 20.6 |
| 5% loss | **112, never** | 18.9, 1 s | 17.7, 1 s | 14.0, 1 s |
| 15 ms of delay | 40.3, 1 s | 41.2, 1 s | 40.3, 1 s | 42.1, 1 s |
| 32 busy processes | 33.9, 15 s | 31.1, 4 s | 31.8, 14 s | 27.3, 3 s |
| all streams: p99, p99.9 | 24.0, 36.2 | 19.7, 37.0 | 18.1, 29.8 | 17.3, 31.1 |
| leader changes on streams that no fault touched | 174 | 114 | 114 | 90 |
| other nodes called sick, from their start on | 6 | 7 | 4 | 3 |
| links of other nodes dropped for silence | 0 | 0 | 15 times | 10 times |

**Real loss was not found.** The simulator holds a frame back for 200 ms when a packet is lost. A real connection that is busy repairs a loss within a round trip, when the next packet shows the gap,
and on this network that is no later than ordinary noise. Clients' connections are sparse, and they did wait 200 ms. That is our reading; the pings' times were not recorded.

| option | |
|---|---|
| Excuse less | Not tried. It would call the noisier of the healthy machines sick too. |
| TCP's count of retransmissions | The cleanest sign: 7,719 in 20 s, against 2 and 0 on two others. But it needs a path from the sockets to the detector, and a model in the simulator. Not built. |
| **Heartbeats that come 50 ms late** | Built, as `LostHeartbeats`. Their connection is sparse like a client's, and nothing new goes on the wire. |

B and C both failed `SickNodeTest`, as too eager. With four peers, 1% of loss everywhere cannot be told from a lossy node in a second or two, so heartbeats are now counted only among seven peers
or more. **A small cluster on a noisy network may therefore still miss loss.** And C's rule for a far peer moved 110 leaders in an hour when all nodes were starved. The peer's usual answer must
now exceed twice the others' 95th percentile; at one and a half times it was 70. `NoisyNetworkTest` has the detector on round trips like these.

**Who else was called sick.** In A and B, nodes that were just starting, which the detector now waits for, and nodes that had lost 13 to 42% of their time.
In C there were two of the latter, and two with no stolen time. Those two, and the nodes whose links were dropped, had bursts of retransmissions at about those seconds, so their network had probably stood still.
That was looked at for four of them. D was much like C.

**The slow disk's 45 to 52 ms.** Node 14 writes as much as the slow node, so it seems to share the busiest stream. In B, C and D it lost 17 to 38% of its time, and was itself found sick during the fault or just before. That is two bad machines of three.

**Left as it is.** Once a starved node leads nothing it answers promptly, so in D it took its partitions back during the fault. The hold-down then doubles. And the second in which a node gives up its
clients has a p99 of 65 to 230 ms, which decides the figure for a fault of 25 s.

## A rack

| run | cut off from | timeouts: request, connecting | the longest wait | the longest delivery |
|---|---|---|---|---|
| with A's build, racks 1 and 2 in turn | its peers | 30 s, 10 s | 1.5 and 1.6 s | 1.7 and 1.6 s |
| with B's | clients too | 0.5 s, 10 s | 21.8 s | 23.0 s |
| with D's | clients too | 0.5 s, 0.2 s | 1.9 s | 2.7 s |

We had expected the request timeout to bound the second. But a connection to a silent machine waits 10 s, in the generator as in the Java client, and a load machine's producers share one
lookup of leaders. A third of the lookups went to the lost rack, and some did twice running. A stock client would draw for itself, so fewer would wait together, but as many in all. `--connect-timeout` was added for the third run.

In the first, 669 of the links were down within 0.3 s of each other. The 20,000 producers that were sent away were disconnected 39,000 times, so many went back to the lost rack and backed off again. Nothing was changed for that.

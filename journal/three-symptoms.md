# F17: three symptoms, each measured directly

**The problem.** On [twelve virtual machines](stages-on-machines.md), a sound node decided that it was losing packets in three runs of three. Four tests of the same rule were [expected to fail](bugs/f17-lucky-seeds.md).

The rule guessed loss from late heartbeats, of which a loss of 5% makes less than one a second on a link. So its limit had been tuned down to two or three late heartbeats, summed over all links.
A tunnel that waits once for a core delays all eleven links, and that counted as eleven losses. About a hundred variants had been tried, and each traded misses for false verdicts.

| option | |
|---|---|
| Another limit, or another excuse | The evidence is too thin for any: see that page. |
| A heartbeat at each tick | Three times the packets, and a lost one is then as late as a noisy host makes it. |
| **Ask the kernel** | `TCP_INFO` counts retransmissions, and those that the receiver reported as needless. A link in use sends at least seven packets for each heartbeat, and usually hundreds. A late packet is not a lost one. It costs two system calls for each heartbeat. |

Lateness then has only to find distance and narrow links, which make nearly every heartbeat late. So it is counted once for the node, by the median link, and the limit is a quarter of the time.
[All three symptoms](../docs/architecture.md#when-a-node-turns-sick) go through one comparison. Gone are three limits for links, the evidence of commits that have waited, the scaling of outliers, the spread of the peers' noise, and the cases for a sick peer.

| | before | after |
|---|---|---|
| 5% on one node of six is not found in 2.5 s | up to one run in five, from heartbeats alone | 0 of 300, at seven packets for each heartbeat |
| 2% on all of three nodes makes one sick in 20 s | up to one run in twelve | 0 of 300 |
| all of three nodes are starved 350-fold, and leaders move | 1 seed of 60 | 0 of 120 |

On six real nodes, the kernel dropped 5% of one's packets for 20 s, and another then stalled for 80 ms at a time. The p99 on each one's streams was 8.5 ms, the longest wait 212, and no other stream's leader moved.
That is one run, of a build with 25 ms less slack for silence. The twelve machines have not been tried again.

## What else moved leaders

**A line makes a cliff.** In the starved runs, one node's waits were just over the 10 ms that are allowed, and its peers reported no noise at all. I first made a wait that is barely too long count for little.
That lowered the peers' noise too, and 7 seeds of 120 moved leaders, where 2 of 60 had. Now waits of 5 to 10 ms count as noise, but not against the node.

**Links, and no verdict.** With 2% lost on all of six quiet nodes, some link went down every few seconds, in each of 12 runs: a lost heartbeat and a lost copy of it make 350 ms.
Now a link gets 650 ms more while most peers report starvation or loss. Five of those runs lose one link, in their first 2 s, and none moves a leader.
The cost is that a node which really falls silent amid such noise is replaced that much later, and for a minute or two after it.

**Data that nobody reads.** On three real nodes with far more load than cores, no node was found sick, yet hundreds of elections followed a link that had "stalled".
Its heartbeats came, while the shard that reads its data was half a second behind. That time is now taken off, as it already was for lateness (`SickNodeTest.shardsThatAreBehindByLessThanASecondLoseNoLink`).
That load moved 47 leaders under the old rule, 66 under the new one, and none with this as well. Those are single runs on a busy machine, whose median waits were 40, 24 and 10 s, so the last was the mildest.

**A link that is down looked sound,** since it loses no more packets. So a node with 30% loss and one link left was not found, in 1 run of 1,000. Such links are now left out, unless they are most.

**Chance.** To take five lost packets off the count missed 5% in 2 runs of 300. To take three off made a quiet node sick in 1 of 30. A count of six or less is now ignored, and a higher one counts in full.

## Cost

- The kernel sees no loss beyond a TCP proxy, and other systems than Linux are not asked.
- Idle links give little evidence, so a small loss is found late there. Nobody waits for them.
- A network that stops for less than a quarter of the time is taken for noise.
- Nodes of 0.3.0 report on another scale, so during an upgrade each release compares itself only with its own.

## What a sick node does, and when

| when | what happens |
|---|---|
| 1 to 2.5 s | The node finds itself sick. `LeaderBalancer` transfers its partitions within 200 ms, to followers that can lead. |
| then | It answers producers with NOT_LEADER and a hint, and `/readyz` fails. It goes on following, since a commit does not wait for it. |
| if a hand-off takes over 75 ms, or 400 on a stalling node | It withdraws for half a second: it closes its links and sends its clients away, and the followers elect leaders. |
| about 17 s after the fault ends | It takes its partitions back. `HoldDown` doubles that wait with each relapse. |

A severe fault is found in a second or two, and stalls that are up to 5 s apart at the second stall. A node that drops out more seldom is not called sick, but waits twice as long for its partitions each time that it drops out soon after getting them: 5 s, 10 s, and so on up to 21 minutes. The status names it meanwhile. A small loss takes longer on idle links. A loss beyond a TCP proxy, or on another system than Linux, is found only if it makes most heartbeats late.
For 5 s after a node starts or gains peers its stalls are excused. New replicas excuse a node's stalls for up to 20 s. For a minute or two after noise on most nodes, a fault must be over three times as bad as that noise to be found.

A sick node gives a partition to a follower that is `fit` or `recovering`. If it fell sick again during its hold-down, the follower must be `fit`, so that a fault that comes with leading cannot chase leaders around the cluster.

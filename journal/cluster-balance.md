# Balancing by traffic

**The problem.** Partitions were spread by count. With Zipf 1.1 over 2,000 streams the hottest has 17% of the traffic, and on six real
nodes the busiest took 1.61 times the mean number of publishes. A cluster is full when its busiest node is.

Below, a node's *excess* is its load over the greater of the mean and the hottest partition. The aim was 1.25 at most.

## Decisions

| question | option | outcome |
|---|---|---|
| what to measure | CPU time. | Only reasoned about. A node that is warming up, starved or standing in for a sick one looks busy, and CPU time does not say which partition to move. |
| | **Requests and bytes, counted by leaders, with fixed weights.** | Four additions on the paths of a publish and a fetch. The simulator can run it. The weights are rough: see below. |
| whose load it is | The present leader's. | Only reasoned about. Every hand-off would look like an imbalance. |
| | **The preferred leader's.** | A hand-off changes nothing. What a node carries for a sick one counts only against giving it more. |
| how it reaches the controller | Each node calls. | Only reasoned about. The controller would have a link to every node. |
| | **The status's query over the gossip links.** | Ten messages a node every five seconds, and no new link. |
| counts and traffic | Mark moved partitions, and leave them out of the counts. | Only reasoned about. A relieved node would seem to lead too few, and be given others. |
| | **Count a moved partition where it was.** | `Placement.origin`. Evening out the counts after balancing moves nothing, in every run. |
| when | As soon as a node is over. | Only reasoned about. A move costs each producer a retry, and gains nothing while the node has headroom. |
| | **Never below 5% of capacity, after 5 minutes up to half, after 15 s above.** | Kafka also checks its leaders every 5 minutes. Twenty bursts of 10 s moved nothing. |

**The weights** came from three nodes on one machine, with one partition, in cores used. It was one short run each, and includes what
a busy loop costs whatever its load.

| a second | leader | follower |
|---|---|---|
| 20,000 of 100 bytes | 0.46 | 0.18 |
| 20,000 of 1 KB | 0.45 to 0.53 | 0.19 to 0.26 |
| the same, with two consumers | 0.58 | 0.23 |
| 5,000 of 16 KB | 0.54 | 0.36 |

A follower has 0.4 of the leader's figure here. The model says 0.25, on the guess that a tenth of a core is fixed. That was not measured.

## Which partitions are too small to move

This took three tries. The figures are for twelve nodes and ten deals of the ranks, except where one deal is named.

| a leader stays if | moves of leaders | what went wrong |
|---|---|---|
| it is under 0.2% of the node's fair load | 82, in the first deal | With many small partitions nothing qualifies. A node of half the others' capacity stuck at 1.25. |
| all the node's leaders together are under 2% | 169 to 635 | It chased the tail. Traffic that flipped each minute still caused 555 moves in the second half-hour. |
| **it has under half the other partitions' mean load** | 59 to 178 | The same flipping: 52 moves. |

## Results

`mvn test -Dtest=TrafficBalancerTest -Dseeds=10` runs the controller's code against drawn reports, in three racks, with the busiest
node at 60% of its capacity or more. Ranges are over ten deals.

| nodes | excess by count | after a minute | after 20 minutes | leaders moved in an hour | partitions copied | with noise of ±50%, moves in a later hour |
|---|---|---|---|---|---|---|
| 3 | 1.09 to 1.30 | 1.02 to 1.09 | 1.02 to 1.09 | 0 to 5 | 0 | 0 to 1 |
| 6 | 1.35 to 1.77 | 1.09 to 1.25 | 1.09 to 1.19 | 85 to 195 | 0 to 3 | |
| 12 | 1.40 to 2.07 | 1.26 to 1.61 | 1.17 to 1.18 | 59 to 178 | 9 to 62 | 3 to 54 |
| 120 | 1.02 to 1.04 | the same | the same | 0 | 0 | 0 |
| 120, Zipf 0.5 | 1.70 to 2.10 | | 1.16 to 1.20 | 156 to 237 in 20 minutes | 10 to 15 | |

On 12 nodes the hottest partition is 1.35 times the mean, so its node must also stop *following* other hot ones, and that takes copies.
On 120 it is 13.5 times the mean, and the count already gives its node little else. When the ranks were dealt anew every 20 minutes,
the excess was back at 1.21 or less each time. What is balanced is all of a node's work: on six nodes, one that followed little led up to 1.28 times the mean.

**Whole simulated nodes** (`BalancedClusterTest`, with `-Dstreams=2000`), one deal each and then a new one. Rate and capacity were scaled down
to 1,000 publishes a second in all, or 3,000 in the last row. That makes the tail noisy, and so more partitions move. No publish failed.

| nodes | excess | partitions moved; copied | after the new deal | longest wait |
|---|---|---|---|---|
| 3 | 1.23 to 1.02 in a minute | 5; 0 | 1.16 to 1.02 | 6 ms, before the controller was restarted |
| 12 | 1.64 to 1.20 in 160 s | 381; 5 | 1.48 to 1.20 | 73 ms |
| 120 | 1.03 | 0 | 1.03 | 3 ms |
| 120, Zipf 0.7 | 1.27 to 1.15 in a minute | 28; 0 | 1.29 to 1.16 | 51 ms |

**Real processes**, six on one machine with `--capacity 15000`, 24,000 publishes a second from 4,000 producers, one run: the busiest node's
share of the publishes fell from 1.61 times the mean to 1.18 within 40 s of full load, and then to 1.13. 91 leaders moved, each once. p99 was 5.9 ms,
and 8.7 in the worst second. The load was `bench --streams 2000 --skew 1.1 --producers 4000 --rate 24000`.

## Wrong guesses

- That moving a leader moves its load. Its producers stay where they are, and are forwarded, until they refresh their metadata five minutes
  later. So a node now refuses one batch with a leader hint, for a partition that was moved for its traffic.
- That a copy could simply be queued. Between copysets it takes two steps, and a new plan in between sent the partition elsewhere. Plans now wait for
  the second step to begin. A change of controller at that moment still does this, which wastes the copy.

## The rules in full

Every five seconds the controller asks all nodes, over the gossip links, what their leaders have served. `TrafficBalancer` then
[relieves](../docs/managing.md#balancing) the busiest by changing partitions' preferred leaders, and if need be their copysets. The
evening out of counts sees such a partition where it was before (`Placement.origin`), so neither undoes the other's work.

New partitions are spread by count. From then on the controller measures traffic, and relieves a node that carries more than its
*fair load*: the mean, or its hottest partition if that is more. Publishes, fetches and the bytes of both count, and following a
partition counts about a quarter as much as leading it.

| a node that is a tenth over its fair load | has leaders moved away after |
|---|---|
| below 5% of its `--capacity` | never |
| up to half of it | 5 minutes |
| above half | 15 seconds. That doubles each time the node is relieved again, up to 5 minutes. |

If it stays a fifth over for two more minutes, partitions are copied off it, one at a time, to other copysets. So racks stay separate,
and no node gains a peer. A partition's leader is moved at most once in ten minutes, and its replicas once an hour. Replicas that
were assigned by hand are left alone. Nothing moves while the cluster as a whole is above its capacity. Nothing is given to a node that is unwell, and a hand-off from one changes nobody's measured load.
The controller logs each step.

Disks are balanced by bytes in the same way. Partitions are copied off a node that has for two minutes held a fifth more than both the mean and its largest partition, and 256 MB more at least.
No such move takes a node a fifth over its fair load, or leaves less than a fifth of its disk free. Disks of different sizes are still given equal bytes, up to that limit.

## When a node is relieved

A node's *fair load* is the mean traffic, or that of its hottest partition if that is more.

| a node that is | is relieved of |
|---|---|
| a tenth over its fair load, and at 5% to 50% of its `--capacity` | leaders, after 5 minutes |
| a tenth over, and above half its `--capacity` | leaders, after 15 seconds at first |
| still a fifth over, two minutes later | replicas, one at a time |
| holding a fifth more bytes than both the mean and its largest partition, and 256 MB more at least | replicas, after two minutes |

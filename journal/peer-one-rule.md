# One rule for sick nodes

**The problem.** [The first detector](peer-sick-nodes.md) had 34 constants, added one failing case at a time. It timed pings, which wait for busy shards and behind
clients' data, so a client could steer it: in the simulator, one request of 40 ms in every 290 made a node sick. On a noisy host it moved leaders that no fault had touched.

[The guide](../docs/architecture.md#when-a-node-turns-sick) has the new rule, with [later changes](bugs/f17-lucky-seeds.md) that the figures here predate. It costs no packet and no wake-up: a heartbeat is 36 bytes longer, and each tick reads the CPU clocks.
Pings remain, but only so that silence is noticed sooner.

## Busy or starved

The age of waiting work cannot tell them apart, since it is high in both. A thread's CPU clock can: work that waits while its thread runs is waiting for other work.
The collector's pauses count as work, since clients make the garbage. The whole process's CPU time was rejected, because it would excuse one stalled thread among several that run.
A node that has just been given replicas is still excused its stalls, for 20 s at most. Without that, `MassCreationTest` had 1,364 needless elections,
and 1,373 when its machines were slow but not starved, except that half of them had a third of a core.

The same age goes in each heartbeat, and is taken off the round trip. What is left is the network's doing.

## Rare events are the hard part

A stall of 80 ms is easy to find. A loss of 5% is 0.7 late heartbeats a second on each link, and a loss of 1% that all nodes share is 0.3.
So what matters is how well the peers' noise is known in the first seconds. The first two rows are from whole simulated nodes, for 15 minutes.
The others are from the detector alone, with heartbeats only: 60 runs in which all nodes begin to lose 1%, and 40 in which one loses 5%.

| version | false verdicts | median time to find 5% |
|---|---|---|
| 1. The better half of the links, against the peers' present scores. | up to 39 in a run, at 0.5% | |
| 2. Each node reports its highest recent score. | up to 2 in a run, mostly at the onset | |
| 3. As 2, and the report counts a little of the worst stall. On 3, 6 and 11 nodes: | in 3, 13 and 34 runs | 6.5, 3.1 and 2.5 s |
| 4. All links but the outliers count, and the report is their mean. Limit 100 ms. | in 38, 19 and 3 runs | 3.4, 1.7 and 1.4 s |
| **The same, with a limit of 250 ms** | in 6, 3 and 0 runs | 4.6, 2.6 and 1.7 s |
| With 400 ms | in 0, 1 and 0 runs | 13, 3.4 and 2.4 s |

In version 3 the factor (2, 3 or 4) hardly mattered. The better half of the links is usually at zero, and so was the noise, until the unluckiest node had been found sick.
Raising the 10 ms with the peers' usual wait changed nothing, and was dropped. Under load, halts of the data add to the evidence: whole nodes found 5% in 1.9 s on three and 1.5 s on six,
and in 4 s at worst. **So when all nodes of a small cluster suddenly lose 1%, one of them is sometimes found sick once.** No limit avoids that and also finds 5% soon.
The same happened in 3 of 10 runs to three nodes that were all starved 350-fold, when they had different numbers of shards.

## A node that is too sick to hand off

A leader used to step down after ten failed hand-offs, and said so over the connection that had stalled. These are the longest waits in ten simulated runs, as median and worst, in ms:

| | 3 nodes, 20% loss | 3 nodes, 30% | 6 nodes, 20% | 6 nodes, 30% |
|---|---|---|---|---|
| the first detector | 1,186; 2,195 | 1,460; 2,345 | 914; 1,627 | 1,246; 1,912 |
| step down at the first failure | 1,682; 2,553 | 1,391; 1,933 | 1,139; 1,474 | 1,202; 1,751 |
| and close the followers' links | 833; 1,402 | 1,391; 1,950 | 753; 1,138 | 937; 1,175 |

On real processes with 40% loss, that last version was found in a second, but called itself well again whenever most of its links were down, and then forwarded publishes over them.
Waits reached 3 s, on a host so noisy that p99 was 61 ms before the fault. So links that are down are now no sign of recovery, and the node withdraws as it does for a stuck shard, which also sends its clients away.

**A wait can still pass a second when a fifth or more of the packets are lost.** Two of TCP's timeouts in a row take 600 ms, and the rule must let half a second pass to tell a sickness from one stall.

## Results

One fault for 40 s in the simulator, at 1,500 messages a second. Each cell is the worst of four seeds: the time to find it in s; p99 on the node's streams and the longest wait, in ms.

| | 5% loss | 10% | 20% | 30% | 50% | stalls of 20 ms | 80 ms | 500 ms |
|---|---|---|---|---|---|---|---|---|
| 3 nodes | 2.2; 3; 468 | 1.6; 5; 794 | 1.3; **217; 1,397** | 1.8; **183; 1,519** | replaced as silent; 3; **1,010** | 1.5; 3; 37 | 1.5; 3; 84 | 4.5; 3; 510 |
| 6 nodes | 2.4; 3; 244 | 1.4; 3; 302 | 1.2; 3; 671 | 1.6; 19; 992 | 7.5; 3; **1,251** | 1.9; 3; 23 | 1.6; 3; 84 | |

An hour of equal noise at 10 messages a second moved no leader in 11 of 12 settings: 3 and 6 nodes, with 0.5 and 2% loss, stalls of 25 and 80 ms, and CPUs 250 and 350 times slower.
**The twelfth, six nodes at 350, moved 242.** Two nodes were found sick 13 times, from the 23rd minute on. The nodes had different numbers of shards, and so of idle work. That is the likely cause, and is not shown.
At 3,000 a second on six nodes, six settings moved no leader in two minutes each. An hour at that rate was not run, since the simulator keeps every message in memory.

On six real nodes at 17,500 a second, 40 s of 40% loss gave a p99 of 47 ms on the node's streams, and a longest wait of 1,025 ms. With the first detector those were 512 ms and 1.5 s.
Stalls of 500 ms on another node followed at once, and were found at the second stall. Their p99 was 548 ms, but the first node was still catching up, so some streams had no healthy majority.
In a second run, with faults of 31 s, 5% loss gave 14 ms and 199. Stalls of 500 ms gave **142 ms** and 625, all from one second at the onset.
The slow-disk detector was not tried under a real overload.

## Where the first detector was better

Both were run on the same simulated faults and seeds. Times are medians of four or five seeds.

| | the first detector | this rule |
|---|---|---|
| one node's connections carry less than its load needs | found in 0.9 s, and p99 is then 3 ms | **never found, and p99 is 4 to 10 s** |
| time to find stalls of 80 ms, 5 s after all nodes had such stalls for 10 s | 6 s | 47 s, with a p99 of 74 ms meanwhile |
| false verdicts in 12 runs of a minute, with all CPUs 350 times slower, on 3 and 6 nodes | 0 and 1 | 6 and 12 |
| time to find a loss of 5%, on one node and on a rack | 1.4 and 1.9 s | 2.1 and 3.3 s |
| seeds in 100 for which `NoisyNetworkTest` does not find a loss of 5% in 3 s | 0 | 14 |
| time to find stalls of 12 ms | 1.4 s | 2.5 to 2.8 s |
| time to find a lag of 6 ms each way, on 3 and 6 nodes | 0.9 s | never, with a p99 of 15 ms; and 4.2 s |
| longest wait with a loss of 20% on one node of six, while another is cut off | 4.1 s | 6.0 s |

The first row is the price of not timing the queue of data: to this rule, a narrow link looks like a busy one.

**A client can still steer both on a node that is short of cores.** On three real nodes, five kinds of flood moved no leader under this rule.
With the flooded node confined to one core after it had started on 32, each detector found it sick twice in 20 s.

This rule was quicker to find a loss of 2%, stalls of 500 ms, stalls of single loops, and a lag among stalling peers.
It also had fewer false verdicts when all of three nodes lost 5%: 4 against 19.

## Overload, and late successors

- At twice its capacity, with Zipf traffic, the traffic balancer made 3, 81 and 110 moves in ten minutes on 3, 6 and 12 nodes. It now makes none while the whole cluster is above `--capacity`.
- The simulator gives all of a node's loops one core. An overload that makes its cycles longer than a link's silence timeout still causes elections there, though nobody is found sick.
- A leader took entries again 60 ms after it had sent TimeoutNow. A late successor then cut them off, and their outcome was unknown. It now waits 300 ms, unless the link goes down.
- A successor could hand a partition straight back, when the heartbeat that said "sick" had been lost. It now waits half a second.

## Limits of other tests

`ManyFailuresTest`, `TrafficBalancerTest` and `RandomUpgradeTest` hold the limits that they were committed with: git's history has no change to any of them. They pass with this rule.

## The symptoms and their limits

| symptom | measured by | limit |
|---|---|---|
| stalls | `LoopWatch`: a loop's work is over 10 ms old, and its thread's CPU clock shows that it has not been running | 100 ms |
| lost packets | the kernel's count of retransmissions, less the needless ones, on the better half of the links, in the worse direction. Only Linux has it. | 0.3%, and six packets |
| late links | `LinkWatch`: on most links, a heartbeat's round trip or a halt of the data exceeds 10 ms and the age of the work at both ends | a quarter of the time |

A loss of over 5% is measured over 1.5 s, against the peers' present loss. Sixteen long stalls, up to 20 s apart, count as 200 ms (`LongStalls`).
Heartbeats carry all these figures.

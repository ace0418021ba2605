# The fleet of 0.7.0

**The question.** On 120 shared machines, do [starved nodes that stand by](standing-by.md) end the needless moves of leaders, and does a slow disk then cost its streams under 15%? And where does the time go at four times the load?
One machine has neither a network nor hosts that starve each node in their own way. Twelve machines go first.

**The answer.** Standing by did not end the moves: about 830 were needless, against about 950, and the aim is 100. Real hosts have lulls that the model's had not.
A slow disk's median ratio was 0.96, but the five windows run from 0.69 to 1.45, so one run does not show the aim met. At four times the load, the tail is one stream that is too much for any one node.

## The runs

Each is one run: twelve nodes of d00b43e7e, and 120 of 083584ae6. They took 11 and 100 core-hours. The machines and steps are [as before](fleet-of-0.6.0.md#the-runs), with no power cut, and with a burst at the end.

    FLEET_RACKS=3 FLEET_WARMUP=45 FLEET_SECONDS=285 FLEET_BENCH_OPTIONS='--burst 285,20,4 --patience 20'
    FLEET_CREATE_OPTIONS='--topic-setting retention.ms=60000'

The faults were the same, on other nodes among the twelve. The hosts took 12% of the median node's time and 63% of the worst one's on twelve, and 15% and 62% on 120. So these runs settle nothing about times, and show how the rules behave on such hosts.

**What was checked.** On twelve nodes, every acknowledged message was read back. On 120, **26 of the 40 load machines said `FAIL`, through [a bug of the benchmark](bugs/bs1-shards-load-one-stream.md):** 99 streams were loaded twice, and 122 not at all.
Each machine called the other's messages corrupt, and its count is within 1% of what the other sent. No machine found a message lost, repeated, moved or out of order, and the 14 with no shared stream passed. A few truly corrupt messages in the 26 would be hidden in those counts.

## Where the time went on 120 nodes

| ms | seconds 0 to 260: half | 90% | 99% | 99.9% | at 1,400,000 a second: half | 90% | 99% | 99.9% |
|---|---|---|---|---|---|---|---|---|
| **a publish** | **14.9** | **31** | **88** | **244** | **33** | **158** | **2,527** | **4,069** |
| **the limit** | **12.9** | **27** | **68** | **181** | **22** | **47** | **116** | **295** |
| a bare round trip | 4.8 | 17 | 58 | 161 | 9.2 | 32 | 100 | 266 |
| the generator's lateness | 0.2 | 1.0 | 5.7 | 19 | 0.3 | 1.9 | 15 | 81 |
| inside the leader's node | 8.8 | 17 | 43 | 100 | 16 | 38 | 88 | 213 |
| of that, one follower, there and back | 9.8 | 24 | 81 | 213 | 16 | 43 | 119 | 375 |
| a write and its fsync | 3.0 | 5.8 | 16 | 45 | 3.8 | 8.2 | 24 | 69 |
| a thread's turn | 0.2 | 0.6 | 2.2 | 7.2 | 0.4 | 1.9 | 8.2 | 24 |

| a node | half | 90% | the last | at 1,400,000: half | 90% | the last |
|---|---|---|---|---|---|---|
| messages led, a second | 2,933 | 5,599 | 7,790 | 12,038 | 20,651 | 35,274 |
| cores: in Java | 0.33 | 0.44 | 0.54 | 0.53 | 0.68 | 0.79 |
| in the kernel | 0.31 | 0.35 | 0.42 | 0.51 | 0.60 | 0.69 |
| all else, mostly the tunnel | 1.14 | 1.39 | 1.55 | 1.36 | 1.59 | 1.79 |
| stolen | 0.60 | 1.44 | 2.48 | 0.45 | 1.67 | 2.77 |
| idle | 1.50 | 1.81 | 2.14 | 1.00 | 1.51 | 2.06 |
| shards queued for a core, % | 23 | 37 | 62 | 66 | 96 | 144 |
| the disk busy, % | 52 | 63 | 79 | 60 | 73 | 79 |

At the usual load a publish is 1.15 times the limit at the median and 1.3 times at p99, as in 0.6.0. The machines mostly wait. The twelve nodes with the most waits over 42 ms had 53% of them, and each lost 18% of its time or more.
On twelve nodes a publish took 11.2 and 47 ms against a limit of 10.0 and 40, and at four times the load 27 and 344 against 17.5 and 58.

## The windows

| p99, ms | 12 nodes: before | in it | ratio | 120 nodes: before | in it | ratio |
|---|---|---|---|---|---|---|
| first slow disk | it held no stream | | | 68 | 65 | 0.96 |
| second | 52 | 47 | 0.90 | 54 | 68 | 1.27 |
| third | 41 | 86 | 2.09 | 124 | 86 | 0.69 |
| fourth | 65 | 35 | 0.53 | 49 | 71 | 1.45 |
| fifth | 23 | 40 | 1.72 | 47 | 35 | 0.74 |
| a freeze | 23 | 71 | 3.08 | 50 | 51 | 1.02 |
| a slow disk beside it | 28 | 33 | 1.16 | 34 | 69 | 2.04 |

The medians of the slow disks are 1.31 and 0.96, where 0.6.0 had 1.38 twice. The longest wait on a faulted disk's streams was 953 ms on twelve nodes and 384 on 120.

## The moves

In seconds 0 to 260 on 120 nodes, by `bin/fleet-times`, nodes with no injected fault handed off 447 leaders as their first share and 213 more. 588 were handed back, and 33 elected. That makes 834 needless, where the model had 130.
The 950 of 0.6.0 were counted by hand over 290 s, on other hosts. **So no gain is shown.**

The logs say why. 59 nodes stood by at some time, so the rule finds the right ones. But about 32 nodes with no injected fault returned in those seconds:

| why it returned | times |
|---|---|
| the hosts seemed quiet: the node had a lull, and so had half of its peers | 22 |
| a peer led over half of its capacity | 6 |
| it never stood by | 4 |

**Wrong guess:** that on such a fleet the hosts never look quiet. In the model they do not. Here, nodes that lost 9 to 28% of their time took their leaders back for that reason.

Without that way out, these logs suggest about 400 needless moves, and the 21 minutes would bring the same returns later. To reach 100, a node must return only when it is needed.
That was not built. A node that stands by serves no follower reads and is paced as one that catches up, which must not last for good, and one noisy spell would leave the leaders uneven until a restart. Those should be parted from leading first.

## Four times the load (K35)

**Nine tenths of the slowest 1% were on one load machine, of whose load the hottest stream is four fifths.** That stream then has 28,000 messages a second, where such a node has room for about 20,000. The machine itself was half idle, and its bare round trip had a p99 of 30 ms.
Its median wait rose to 290 ms in three seconds. Then the stream's leader moved, the wait jumped to 2.5 s, and it stayed near that. The leader moved twice more in the burst. So the stream is too much for one node, and moving it only adds retries (K36).

Without that machine the p99 is 1,086 ms. Little of it is inside the nodes, whose p99 is 88. Part is in load machines: two that were starved had bare round trips of 40 ms at the median.
And by arithmetic, part waits in the producers. Each sends 47 messages a second with five in flight, so it falls behind whenever answers take over 107 ms, which 12% did. That wait was not measured by itself.

The burst also ended 19 stand-bys, since peers were now loaded. So 138 leaders went back to starved nodes, and 208 were handed off, just when there was least room for it.

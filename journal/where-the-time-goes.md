# Where the time goes

**The question.** At the full size of 120 nodes, where does a publish spend its time, how far is that from what the machines allow, and why are the slowest publishes slow?
One machine has neither the network nor the stolen time, and twelve seldom have two bad machines at once. Twelve machines rehearsed the scripts, and then 120 answered it.

**The answer.** A publish takes 1.1 times the limit at the median, and 1.3 times at p99. So nearly all of it is waiting, for the network and for fsyncs. The slowest are those that touch a machine whose host is starving it.
So on such machines a cheaper message gains nothing. What is Keelson's own is which machines it waits for, and how often it changes its mind about them.

## The run

One run of d02051a1, with default settings: 120 nodes in three racks, and 40 load machines. Each had four shared cores, and was taken as it came. All traffic goes through a tunnel on those cores. Each fsync was real, with 2 ms added.
30,000 producers offered 350,000 messages of 1 KB a second to 2,000 streams for 145 s, with four faults, and then twice that for 20 s. A second run offered four times the rate for 20 s, with no fault. One load machine was too late for it, which left 1,356,000 a second.
Every acknowledged message was read back once and in order. It took 87 core-hours.

**These were bad machines.** Their hosts took 19% of the median node's time, and 70% of the worst one's. [The run of 0.5.0](return-on-trial.md) had 9% and 58%, so the two cannot be compared.

Each node ran `bin/fleet node`, `echo-server` and `bin/fleet-sample`. Each load machine ran `bin/fleet load`, and beside it `keelson bench echo` at a twentieth of the rate. `bin/fleet-times DIR 0 140` printed the tables.

    FLEET_RACKS=3 FLEET_WARMUP=45 FLEET_SECONDS=165 FLEET_BENCH_OPTIONS='--burst 165,20,2'
    FLEET_CREATE_OPTIONS='--topic-setting retention.ms=100000'
    FLEET_FAULTS='20 slow 17 2000; 40 heal 17; 55 slow 58 2000; 75 heal 58; 90 freeze 93; 105 slow 91 2000; 125 heal 93; 125 heal 91'

**The limit** is what a program that costs nothing would take here: one bare round trip from the client, and then the second quickest of three fsyncs, two of which are another bare round trip away.
It is drawn at random from the round trips and fsyncs that were measured in the same seconds. It is rough. It takes the draws to be independent, and the round trips between nodes to be like those from load machines.
And it is no true floor, since a program can avoid the starved nodes, which the bare round trips do not.

## The table

Waits are in ms, over seconds 0 to 140. The stages come from the nodes' histograms, whose buckets are wide. They overlap, and do not add up.

| | half | 90% | 99% | 99.9% |
|---|---|---|---|---|
| **a publish, at 350,000 a second** | **15.6** | **41** | **119** | **384** |
| **the limit** | **14.5** | **35** | **92** | **248** |
| waiting for the network: one bare round trip | 5.5 | 24 | 83 | 238 |
| the generator's own lateness | 0.3 | 1.7 | 10 | 27 |
| inside the leader's node, from arrival to answer | 8.8 | 19 | 50 | 100 |
| of that, waiting for one follower, there and back | 10.0 | 28 | 94 | 250 |
| on the disk: a write and its fsync | 3.0 | 5.9 | 18 | 50 |
| waiting for a turn at the disk | 0.8 | 2.9 | 9.8 | 48 |
| computing: a thread's turn | 0.2 | 0.5 | 2.1 | 7.2 |
| waiting in a shard's mailbox | 0.2 | 0.5 | 2.6 | 9.5 |
| **a publish, at 700,000** | **20** | **56** | **316** | **1,086** |
| its limit | 16 | 37 | 130 | 455 |
| **a publish, at 1,356,000** | **29** | **68** | **419** | **1,159** |
| its limit | 21 | 40 | 85 | 172 |

| what a node's machine did | half of the nodes | 90% | the last | half, at 1,356,000 |
|---|---|---|---|---|
| messages led, a second | 2,987 | 4,621 | 7,570 | 12,280 |
| computing: the node in Java, cores | 0.32 | 0.39 | 0.56 | 0.51 |
| sending and writing: the node in the kernel, cores | 0.31 | 0.34 | 0.40 | 0.54 |
| all else, mostly the tunnel, cores | 1.08 | 1.31 | 1.48 | 1.34 |
| waiting for the host: stolen cores | 0.75 | 1.72 | 2.81 | 0.39 |
| idle cores | 1.44 | 1.80 | 2.13 | 1.06 |
| shards running, % of a core | 36 | 44 | 56 | 63 |
| shards queued for a core, % | 22 | 28 | 49 | 58 |
| the disk busy, % | 54 | 65 | 85 | 60 |
| MB written, a second | 26 | 31 | 43 | 94 |
| fsyncs a second | 639 | 885 | 1,064 | 520 |
| packets a second, in and out | 26,000 | 33,000 | 41,000 | 48,000 |
| its own publishes' p50, ms | 8.9 | 14 | 35 | 13 |
| its own publishes' p99, ms | 43 | 94 | 231 | 44 |

## Why the last were last

**A slower machine, and not more work.** A node's p99 goes with its stolen time (a correlation of 0.72), and against its number of messages (-0.44), since starved nodes give their partitions away.

| a quarter of the machines, by stolen time | nodes: stolen, % | messages a second | p99 inside | share of the waits over 50 ms | load machines: stolen, % | their publishes' p99 | share of the slowest 1% |
|---|---|---|---|---|---|---|---|
| the best | 1 to 9 | 118,000 | 30 | 6% | 1 to 8 | 84 | 10% |
| the second | 9 to 18 | 104,000 | 40 | 14% | 8 to 15 | 77 | 8% |
| the third | 19 to 30 | 88,000 | 50 | 33% | 17 to 29 | 76 | 6% |
| the worst | 31 to 70 | 39,000 | 94 | 48% | 29 to 66 | 209 | 77% |

One load machine, which lost 66% of its time, had 57% of the slowest 1%. That is no node's to hide.

**The injected faults were not the tail.** Their streams were no worse than the rest, whose p99 was 151 ms over the whole run, with its doubled load. But three of the four got worse than they had just been, and the aim is 15%.
These are single windows on machines whose noise changed more than that by itself.

| the p99 of its streams | seconds 0 to 20 | in the fault | its spares were ordered after |
|---|---|---|---|
| node 17, at 2 s | 155 | 79 | 3.0 s |
| node 58, at 2 s | 68 | 94 | 2.5 s |
| node 93, frozen | 64 | 151 | 1.5 s |
| node 91, at 2 s beside it | 54 | 133 | 3.7 s |

## What it changed

- **Leaders moved far too often:** 1,389 times on streams with no injected fault, where the aim is 100. Fifty nodes gave up their partitions, and 25 of them did so again. Each move costs producers a retry, and puts partitions back on a bad machine. [A return now needs a margin](return-on-trial.md#a-disk-that-is-nearly-slow).
- **At this load a node's cost is in waking, and not in its messages.** Four times the messages took 1.7 times the CPU, 1.8 times the packets and fewer fsyncs. Earlier trials of [fewer packets](stages-on-machines.md) and of [fewer cores or a higher priority](floor-on-machines.md) gained nothing on such machines.
- **The cost of a message matters where nodes are few,** as at the peak on three, and bytes matter [on capped volumes](store-capped-volumes.md). At four times the load the median node wrote 94 MB a second, and the busiest 148, which is past a common cap.

## What stands in the way

A bare round trip's p99 of 83 ms. No design reaches 20 ms on these machines. At four times the load the p99 is five times the limit, and that was not traced: it was 88 ms inside the nodes, so most of it lay in sockets and load machines.

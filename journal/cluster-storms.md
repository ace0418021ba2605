# Many failures at once

**The problem.** Creating 16,000 streams on 1,000 small machines [made 6,700 needless elections](fleet-formation.md). Nobody had
tried losing a whole rack under load, or a tenth of all disks together.

## Creating many partitions

Every node applies every new partition and hears of its leader from about ten neighbours, so the work on one node depends on the
number of partitions, not of nodes. `MassCreationTest` gives nodes processors that are 30 and 60 times slower than an ordinary core.
That is a guess at a small, shared machine with a cold JVM; at 30 an idle node would use a few percent of its core, as the real ones did.

| 16,000 partitions, simulated | nodes | needless elections | links lost | longest cycle | all led after |
|---|---|---|---|---|---|
| before | 60 | 11,696 | 4,267 | 1,730 ms | 23.8 s |
| metadata fetched 32 KiB at a time | 100 | 4,984 | 926 | 1,922 ms | 20.8 s |
| | 200 | 2,758 | 299 | 1,723 ms | 6.9 s |
| **and creation paced by elections** | 60 | 0 | 0 | 72 ms | 16.1 s |
| | 200 | 0 | 0 | 100 ms | 16.3 s |

    mvn test -Dtest=MassCreationTest -Dnodes=200 -Dpartitions=16000 -Dtest.heap=12g

A thousand simulated nodes need more than 40 GB, and that run was not completed. Nor has this been tried again on real machines.

**The wrong guess** was that single large steps were to blame: a node that had fallen behind fetched up to a megabyte of deltas,
or a whole snapshot, and applied it in one cycle. Bounding that helped, but the longest cycles were as long as before. Each was made of
hundreds of small messages. The controller created partitions faster than a small node could follow, so every cycle found more waiting
than the last, until one outlasted the 350 ms that a link may be silent. A lost link then made more work: elections, and a whole table of leaders.

| option | |
|---|---|
| A fixed rate of creation | Only reasoned about. Any rate is too slow for large machines or too fast for small ones. |
| Longer timeouts while partitions are created | Only reasoned about. The cycles had no bound, so no timeout would be enough. |
| **Take no more while over 25 new partitions lack a leader** | Chosen (`CreationThrottle`). The cluster sets its own pace. A partition that cannot elect counts for 2 s. |

A node also encoded its whole checkpoint in one cycle, and now does that in slices. The simulator does not charge for encoding, so
it cannot show that gain. Nor did two runs of real processes settle it: a starved node that held no replica stood still for about
220 ms twice before, and once after. Creating the 16,000 streams there took 5.1 s before and 12.8 s after, but the machine was
far busier the second time. So what pacing costs on large machines is not known.

**Limits.** One topic's partitions are still created in one step, however many they are. A node that is too far behind for deltas
still applies a snapshot in one cycle.

## A lost rack, and many slow disks

`ManyFailuresTest` has 30 nodes in three racks, 480 partitions and 3,000 messages a second, on processors 25 times slower than usual.

| fault | partitions that the nodes led | leader changes | longest wait on those |
|---|---|---|---|
| the controller's rack is cut off from the others | 160 | 160 | 0.67 s |
| its processes crash | 160 | 160 | 0.23 s |
| it loses power, and clients give a node 0.5 s to answer | 160 | 160 | 1.7 s |
| a tenth of the disks take 2 s | 48 | 49 before, 48 now | |

We expected a storm from the rack, and found none. No other partition changed its leader, each went back once, and no replica moved.
A rack that stays away beyond `--rebuild-after` was rebuilt 51 partitions at a time at most, with a p99 of 37 ms on these slow processors.

With slow disks, one leader handed a partition to a follower whose disk was as slow as its own, but was not yet declared so.
A follower whose latest writes are far behind now comes after the others.

## Drawing copysets

A design for 1,000 nodes took the controller's loop [up to 700 ms](cluster-racks.md#limits). Another thread would need a way back to the
loop that the simulator does not have. So the search is now a queue of steps, each about one set, and the controller runs a few in each
cycle before it decides the delta that needs the design. The result is the same. Other requests to the controller wait meanwhile, as they did,
but heartbeats and publishes do not. That design takes 301 slices, the longest of them 32 ms of CPU in a JVM that has just started.

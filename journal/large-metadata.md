# Metadata with no fixed ceiling

**The problem.** A snapshot of the metadata went in one batch of the controller's log, one gossip message and one note. So it was capped at 6 MiB, which is 92,000 partitions.
Well below that, much work on the control loop grew with the cluster: 91,500 partitions caused 36,000 needless elections, and 55 of 100 requests for all topics failed.

**How it was known.** `keelson bench scale`, with a Java agent that sampled the stack of any cycle that had used over 8 ms of its thread's CPU. Thread CPU stays usable on a busy machine, where waits do not.

| the longest cycle, in ms of CPU | before: 20,000 partitions, 4 nodes | after: 60,000 streams, 3 nodes | the change |
|---|---|---|---|
| a plan of moves, after each deletion | 328 | under 20 | it counts *shapes*, and moves a sample of 1,024 |
| starting the planned moves, five times a second | 217 | under 20 | the same |
| a creation, which after a deletion rebuilt the layout | 146 | 28, for 500 streams | the layout is built from shapes |
| a table of leaders, at each new link | 75 | under 20 | 2,048 at a time, and only the parts whose digests differ |
| joining the shards' reports for the status | 31 | under 20 | no sort |

The table of leaders fed on itself: a stall dropped a link, and the new link brought another table.

## Carrying any size

| option | why not |
|---|---|
| snapshots in self-contained pieces | A delta can be as large: a merge, or a stream of 20,000 partitions. One value can too: a history's hashes take 8 MB at 250,000 streams. |
| no snapshots in the controller's log, trimming it once a majority has a checkpoint | The proof would have to cover changes of the controller's members. |
| deltas between a snapshot's fragments | A reader that skipped them, and was then overtaken by gossip, would decide on old metadata. So the controller takes no request while it writes a snapshot. |
| **any update cut into fragments of bytes** | The update is whole in memory at both ends, which ends the room at 960 MiB. |

Only the last was built. An update that fits is its own fragment, so level 4 needs no second path in the log or in gossip. The merge of a history uses the same fragments, and runs as steps:
in one cycle it would, by estimate, have taken seconds, and so deposed the controller at every attempt. It is tested with 10 MB of values, and not with 250,000 streams.

**The room** is that of the replicas: 512 bytes for each one that a node can spare. A share of its own would have let replicas, groups and metadata together exceed the heap, and needed a new field in the registration.
The room can then shrink below the size. So a new node that is too small is turned away. A member that restarts with less memory is not, and so revocations and new passwords go by the node that has most to spare.

## Opening a large stream

Ten thousand partitions in one stream, on four simulated nodes whose cores are 30 and 60 times too slow:

| replicas without a leader on each node | all led after | needless elections |
|---|---|---|
| up to 512 | 87 s | 58,452 |
| as many as got a leader in the last 200 ms, and 32 more | 28 s | 751 |

The rest remain because a node applies one delta in one cycle. For 20,000 partitions that took up to 120 ms of CPU, and the controller's decision 130. With cores 3 and 6 times too slow, 5,000 partitions on 24 nodes cause none (`MassCreationTest`).

## Twelve nodes

`keelson bench scale --under /dev/shm`, with `--memory 2g` and 2 ms fsyncs, on 32 cores. Each column is one run. In the two large runs the machine's host was short of CPU: its cores waited 900 s in all, against 6 s in the small run.
A wait is the longest that any of 24 other clients met.

| | 25,000 streams | 250,000 streams | 250,000 partitions in 13 streams |
|---|---|---|---|
| creation: s; elections beyond one each; longest wait, ms | 7.6; 1; 88 | 107; 1; 524 | 31; 0; 763 |
| cores a node, 5 to 20 s later | 0.085 | 0.13 | 0.51 |
| a publish to 40% of them, three times: s | 0.11, 0.07, 0.07 | 0.57, 0.45, 0.35 | **failed**, 4.6, 1.8 |
| 100 requests for all topics: s; failed; longest wait, ms | not run | 3.5; 0; 549, with **1,775 elections** | 2.3; 0; 113 |
| the longest wait during any other request that only reads, ms | not run | 121 | 130 |
| creating and deleting one stream, ms | not run | 75 | 80 |
| creating 10,000 or 19,231 more: s; needless elections | not run | 3.6; **1,728** | 1.5; 0 |
| a node killed: partitions that it led; all have saved after, s | 2,093; 0.25 | 21,149; 1.67 | 20,839; 1.73 |
| live heap, MB | 68 | not reached | 309 |

The one election is probably the audit stream's, which is created meanwhile. Before, creating and deleting one stream took 280 ms among 20,000 partitions, on a busy machine.

In the 13 streams, the first publishes caused 19,060 elections, and a node closed a client's connection. That run's logs were not kept.

## Collections, taken for failures

    keelson bench scale --nodes 3 --partitions 62500 --streams 4 --under /dev/shm

That puts as many replicas on each node, and ran on five cores of which the host took up to 40%. In two runs, nodes gave up ten links as silent, and **each time the peer was in a young collection**, of 205 to 405 ms.
One of those collections cost 3,624 elections. So it takes both the product's pause and a starved machine: on a quiet one the same collections last 111 ms at most, and no link is lost.

A replica takes about 3.5 KB, and all of it survives. A collection during a creation copies some 60 MB of new replicas, and 50 MB for the second time.

| option | what was seen |
|---|---|
| a young generation of 128 MB, in place of 410 | Pauses fell from about 280 ms to 120, and came three times as often. They would come as often under any load, where they set p99. Not kept. |
| ask for a collection after every few thousand replicas | G1 then marks the whole heap too. Not built. |
| **5 µs more slack for each replica beyond 10,000** | That is about the time to copy one. Four runs, with pauses of up to 0.7 s, lost no link. Three had no needless election, and the most starved had 39, during the creation. |

The price is that a node with 62,500 replicas finds a silent peer 0.26 s later. A killed process closes its connections, and is missed at once as before.
The same time is taken off the stalls by which a node judges itself. In `CrowdedNodeTest`, two pauses of 160 ms otherwise make it sick, and it would hand off all that it leads.

## A dead node's 21,000 partitions

On the starved nodes, an election took 100 to 300 ms, and only 256 ran at once. Elections were under half of the shards' work. Ticks were 55%: the lost link wakes every replica, and each waiting publish has a timer.
Each of an election's steps waits behind those ticks. So a node now has a place for every 60 replicas, from 256 up to 1,024. By itself that took those nodes from 8.0 s to 4.5, in one rough run of each.

On 32 quiet cores, three runs of each build alternated. The later build also has other changes to the publish path.

    keelson bench scale --under /dev/shm --partitions 250000 --streams 13 --steps publish,failover

| | e09c38d2 | 064fa381 |
|---|---|---|
| a node is killed: s until its 20,843 partitions have each saved a publish | 1.10; 1.06; 0.86 | **0.60; 0.49; 0.57** |
| the longest that another client waited meanwhile, ms | 147; 150; 118 | 123; 118; 146 |
| creation, s | 18.3; 16.6; 16.8 | 17.3; 16.6; 17.6 |
| the longest wait meanwhile, ms | 173; 153; 192 | 170; 162; 191 |
| a first publish to each of 100,000, s | 0.90; 0.68; 0.83 | 0.68; 0.68; 0.72 |
| the longest wait meanwhile, ms | 269; 194; 320 | 287; 245; 265 |
| needless elections, in all steps | 0; 0; 0 | 0; 0; 0 |

## An idle node

The first figures, of 0.13 and 0.51 of a core, included the compiler's work and the checkpoint of the new replicas. On the starved nodes, four periods of 15 s took 0.48, 0.15, 0.15 and 0.15.
A quarter of the later periods was the flusher. A log stays awake while its entries are cached or can expire, so every flush walked all 62,500 twice.

The timer for flushes now skips one interval for every 10,000 logs that a flush visits. The periods then took 0.21, 0.13, 0.09 and 0.09, in one run. Nearly half of what is left is the control loop, with heartbeats that any node sends.
A separate set of the logs that have something to flush would end those walks. It was not built, since a log that was wrongly left out would have its memory released under it.

## What is missed

- Other clients wait up to 0.2 s while 19,000 partitions are created at once, and 0.3 s while 100,000 are first written to.
- A node that goes silent was not timed at this size. By addition its partitions would have leaders after about a second.
- A plan for a recovery is made in one cycle, and a recovery of the controller rebuilds the metadata in one.

## Wrong guesses

- Repeating 2,048 choices of nodes throughout a large stream looked exact enough. `ManyPartitionsTest` failed, and its survivors had 5,517 and 6,483 leaders. Now the last choices are made one by one.
- A deletion that names only the partitions which lost a slot was at first cleared by the shards that did not own them. The recovery tests found that.
- A checkpoint that rested for two seconds outlasted the cached deltas in a burst, and so had to be a whole snapshot. It now ends its rest at 512 KiB.

## What keeps a change cheap

A change to the metadata costs what it changes. Each node appends the delta to its copy on disk, and a large update travels in `Fragment`s and is read in slices.
Placement and the status count *shapes*, which are partitions on the same nodes in the same order, and a plan moves only a sample of each.

The controller takes new partitions only as fast as those before them get leaders (`CreationThrottle`), since every node must follow. A node opens a large stream's replicas in the same way (`NewReplicas`).
Each node registers how many replicas it can run, and the controller gives it no more. When more than 1,000
replicas have work at once, they take turns at ticks and at hearing that a link has changed. A node runs at
most 256 elections at a time. Each shard has an equal part of both limits. The controller's replica waits for neither.

The guide's figures are of `keelson bench scale --streams 13`, which has 250,000 partitions on twelve nodes, and so 62,500 replicas on each. A failover after a crash took 0.5 to 0.6 s, and other clients were held up for 0.2 to 0.3 s.

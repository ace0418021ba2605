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

**What is missed.**

- In the 13 streams, the first publishes caused 19,060 elections, and a node closed a client's connection. The cause was not found. The nodes were still busy after the creation, and the host was short of CPU.
- The waits of 200 ms and more are probably young collections, as may be the elections in bold. On three nodes these took 100 to 160 ms while replicas were being made, since 60 MB survived each. No cycle took that long.
- An idle node is not yet free. In a profile half a minute after a creation, the store was still writing and syncing, and its flusher walked every log. The round of cleanup is now a quarter as frequent on a crowded node, and takes 0.017 of a core where it took 0.045.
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

# No thread waits for another: shards and a control loop

**The problem.** [Lanes](lanes-free-running.md) ran partitions on several threads, but everything else ran while all lanes stood still.
So a heartbeat waited for the slowest lane. One lane thread that stopped for 300 ms cost its node all its leaders in five runs of seven.
Light load had also become a fifth dearer than it was with one thread (0f687c9).

All figures are from a virtual machine with 32 EPYC cores, with data in memory and 2 ms added to each fsync. "Light load" is 17,500 messages
a second from 150 stock producers to six nodes. Semicolons separate runs.

## What the pause cost

bfa1e76 is the old design with metrics for its pauses. It is kept in the history.

| on each node | light load | 150,000 a second on three nodes |
|---|---|---|
| pauses a second | 192 | 604 |
| caused by a timer; a socket; a disk thread or another task; a lane | 89; 70; 32; 2 | 119; 28; 454; 2 |
| share of time spent waiting for lanes to stop | 0.5% | 6% |
| share of time in serial code | 3.6% | 9.4% |

A message cost 221 µs at light load, against 175 µs with one thread. Two thirds of the difference was user code, and half of that was
the lanes' own machinery. At both commits, a quarter of all CPU went on sleeping and waking, and nearly a third on packets.

## The design

[The guide](../docs/architecture.md#threads) describes it. Each thing that had needed the pause was replaced like this:

| it needed the pause | now |
|---|---|
| ticks, hand-offs, elections, catch-up | Each shard does them for its partitions, from a view of the links that the control loop sends. |
| appending to the log, and hearing of a sync | A shard reserves room with one atomic step. The disk thread tells the shards directly. |
| a checkpoint's consistent moment | `Wal.cut` picks a position. Each shard takes its snapshot as it passes that position. |
| releasing the log's memory | It is released once every shard has run a task since. |
| writing to a peer | Any loop queues a frame, and whichever finds the socket free writes for all. |
| back-pressure | Publishers are in an epoll set of their own, which a shard leaves unread. |

## Results

| | one thread, 0f687c9 | lanes, d45f545 | shards |
|---|---|---|---|
| light load: p99, ms | 7.4; 7.2; 7.1 | 7.8; 7.7; 8.0 | 7.6; 7.5; 7.4 |
| light load: messages a CPU-second | 5,343; 5,545; 5,868 | 4,479; 4,462; 4,341 | 4,976; 5,031; 4,985 |
| one thread stopped for 300 ms | | waits of 2 to 4 s | [about 300 ms](runs-with-shards.md#a-stopped-thread), and no leader moves |
| 150,000 a second through a slow disk: p99, ms | | 18.9; 16.6 | 14.0; 17.0; 17.7 |
| 250,000 a second through a slow disk: p99, ms | | 2,400; 24; 102 | 45 (one run) |
| 350,000 a second through a slow disk | | falls behind | falls behind; 330,000 is carried at a p50 of 107 ms |

The first and last columns' light-load runs alternated, and the host took 0.3% of the CPU or less. The lanes' runs were shorter, and made earlier.
**Light load is still a tenth dearer than with one thread, and 0.3 ms slower.** In cores, over all six nodes:

| | one thread | one shard | eight shards on one thread |
|---|---|---|---|
| the loop, or the shards | 2.22 | 2.24 | 2.43 |
| the control loop | | 0.18 | 0.16 |
| the log's threads | 0.70 | 0.73 | 0.68 |

So half of the gap is the control loop, which wakes 300 times a second to cold caches. The other half is having eight shards: each has two epoll
sets, its own frames to each peer, and a copy of what another shard read for it. One epoll set and one frame for each thread [came later](turns.md).

At 330,000 a second a message costs 54 µs, and 46% of that is in the kernel. The one `recv` and one `send` for each publish are over a quarter.
The aim of 33 µs is out of reach on this machine unless requests hold more than one message.

## Fixed threads, or a number that follows the load

| p99 in ms, messages a CPU-second; one run each | follows the load | at least two threads | at least four |
|---|---|---|---|
| 60,000 a second from stock clients, before a fault | 14.2, 13,900 | 11.4, 12,400 | 11.1, 10,200 |

At light load, runs in which nodes stayed on two threads after the warm-up gave 4,400 to 4,650 a CPU-second, against about 5,000 on one.
That they had stayed is inferred from their context switches. So the number follows the load. The first rule split at 70% and merged below 25%,
which kept those nodes on two threads. The first column is from splitting at 85%, which costs 3 ms. The next split at 75% and merged below 35%, and [changed again](turns.md).

## What did not help, and wrong guesses

Each is one run at light load, where runs of the same code differ by 5% and more.

| tried | p99 | a CPU-second | |
|---|---|---|---|
| turns 400 µs apart (kept) | 7.3 | 5,087 | |
| 750 µs | 8.5 | 4,814 | We expected fewer packets to pay for the wait. |
| 1,300 µs | 9.6 | 4,843 | |
| compiling five times sooner | 7.7 | 4,550 | The compiler is 3% of the CPU by then, either way. Nodes may have been on two threads. |
| less inlining | 7.5 | 4,985 | No change. |

- Pings woke the control loop 400 times a second, and each took a packet of its own. The shard that reads a link now sends, answers and times
  them. With fewer reports of syncs, that halved the control loop's CPU.
- At first a shard read no publishers while its mailbox was 2 ms behind. At 330,000 a second some waited for 20 s, most likely on the two shards
  that also read the links. They are now read every 5 ms at least. A later run at 350,000 had a longest wait of 5 s.

## Bugs that reviews found

- The first `Wal.cut` told the shards before it had fixed the position, so a record could lie before the cut and be in no snapshot.
- Publishes in a shard's mailbox filled the budget, so the oldest was refused for ever.
- A shard that was behind saw a recovery's fence open before it saw its own order to stop. The fence now travels in the view.
- A close could drop a frame while another loop was writing, so that a peer got the frames before and after it.

The common cause is a fact that a shard read directly, ahead of the messages that explain it. What must be in order with messages has to be a message.

## Left open at the time

[What a turn costs](turns.md) takes up light load and the links, [the rule for sick nodes](peer-one-rule.md) the overload, and [once or twice](store-once-or-twice.md) large batches.

- **One shard reads each link for all.** Its stall delays that link, it has more work than the others, and it copies what it passes on. The copy is
  the likely reason why large batches cost a fifth more CPU than with lanes. A connection for each shard would avoid all three, and has not been built.
- **An overload still moves leaders.** With one thread for each node and bursts of five times the load, a node's late pings had it found sick.
  Heartbeats do not yet say how long work has waited, which would tell busy from sick.
- Large batches are still written twice.

## Who owns each part of a partition

| sub-package of `partition` | one for the node | one for each shard | one for each partition |
|---|---|---|---|
| `host` | `ReplicaHost`, `Leaderships`, `WantedLinks` | `Shard`, `ActiveReplicas` (which replicas get a tick), `ElectionThrottle` | `Shard.Hosted` |
| `fetch` | `ColdReadThrottle` | `FetchRouter` (the control loop has one too) | `LocalLeader` and its `ReplicaReader`, while this node leads |
| `leadership` | | `LeaderBalancer` | `Reconfiguration`, which keeps no state between steps |
| `produce` | `ProducerRoom` | `RememberedProducers`, `ProduceService`, `ProduceForwarder`, `ProduceBudget` (the control loop has one too) | `ProduceRouter`, `LeaderAppender` |
| `replication` | `CopyMemory` | `Replication`, with a `Replicator` and a `CatchUpFlow` for each peer; `DamageRepair`, `RetainedDataCopier` | a `FollowerCursor` for each follower |
| `replica` | | `QuorumHealth`, `CommitConflicts` | `Replica`, with its `Raft` and its `StoredLog`; `Cleanup`, which decides [what may be deleted](../docs/storage.md#what-may-be-deleted) |
| `archive` | `Archive`, with its `UploadQueue`, `ArchiveReader` and `ObjectCollector` | | `TieredLog`, which `replica`'s `Tiering` drives. That also has a `PointWriter` for [backups](../docs/backup.md), and a `Seeding` and an `Inheritance` after a restore |
| `state` | | | `PartitionState`: offsets, leader epochs, producers |

The node-wide parts that shards use are listed in `Shard.Shared`. A shard knows the links through its own `LoopLinks`.

## What a stalled thread delays

A stalled thread stops its own shards, but not heartbeats. It can still delay other shards:

- One shard reads each link for all (`DataConnection`), so its stall delays that link. So does a stall while writing to the link.
- A loop that stops in the middle of an append holds up the log's syncs (`Wal`).
- A shard that is stuck for a second withdraws [the whole node](../docs/incidents.md#a-stuck-thread) (`LoopWatch`).

The simulator orders and stalls the loops by its seed, but only between turns, so it finds no data race. For those, `ManyThreads` keeps real shards changing threads.

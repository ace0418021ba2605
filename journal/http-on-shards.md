# HTTP on the shards

**The problem.** After the shards took over the partitions and Kafka's connections, all of HTTP still ran on the control loop, which also sends
the heartbeats. At 100,000 publishes a second on three nodes, that thread was busy for 76 to 87% of the time, and the nodes fell behind.

**What was built.** An HTTP connection now has a `LoopSocket`, as a Kafka connection has. It begins on the control loop, and moves to the next shard in turn
with the first publish or read that it is allowed. Every other route still runs on the control loop, and answers by message.
A shard parses JSON batches up to 8 KiB, and renders uncompressed pages up to 16 KiB. Longer ones still go to the two worker threads.

**Choices**, which were reasoned about and not measured.

- *When to move.* Moving every connection at once would make health checks depend on a shard that may be stuck, and would let strangers reach the shards.
- *One budget, or a slice for each shard.* A pool may be overdrawn by one reservation, which can be 8 MB. With slices, that is 8 MB for each shard.
  So the loops share each pool's count, and the control loop serves the waiting line only when a pool is full.
- *Leaving publishers unread while the node is congested,* as Kafka's are. A waiting request would then never get its 503, so HTTP keeps its own queue.
- *Following the partition to its shard* would save two hand-offs for each publish. It was left out.

**Measured** on three local nodes with their data in memory and 2 ms added to each fsync. A small open-loop client held 30,000 connections, and published 1 KB
with a `Producer-Id` to 200 streams, for 15 s after 25 s of warm-up. `keelson bench` has no such mode. The 32 cores were shared with other work, so the latencies say
little, and the load average is given.

| | offered | saved a second | p99 of the worst node, ms | CPU for a message, µs | control thread, % of a core | load average |
|---|---|---|---|---|---|---|
| before | 100,000 | 90,300 | 528 | 72 | 87 | 53 |
| after | 100,000 | 89,800 | 788 | 85 | under 5 | 57 |
| before | 60,000 | 37,600 | 3,458 | 88 | 40 | 148 |
| after | 60,000 | 60,000 | 100 | 116 | 4 | 159 |
| before | 100,000 | 72,500 | 656 | 84 | 76 | 110 |
| after | 100,000 | 100,000 | 21 | 98 | 5 | 63 |
| before | 100,000 | 91,900 | 425 | 67 | 86 | 53 |
| after | 100,000 | 97,500 | 569 | 82 | under 5 | 92 |

A message costs more CPU than before. The likely reason is that a node which is behind works in larger batches, but that was not checked.

**What the tests showed.** The simulator runs a shard's cycles back to back within one step of the process. A test that counted steps, to see a body in tiny chunks
spread over cycles, saw none once the body was read on a shard. It now counts the shards' own cycles.

## On a quiet machine

At 100,000 a second from 30,000 connections, the worst node's p99 was 16.0, 13.4 and 13.9 ms in three runs, at 92, 91 and 114 µs of CPU a message.
The client checked each answer's status, and read nothing back.

# All budgets at once

## The problem

Each budget was safe when filled alone, but those on the heap added up to one and a half heaps, and to two with the replicas.
Those for direct buffers added up to more than the JVM's limit too. A dozen floods at once, on all three ports of a node at
`--memory 256m`, ended it both ways.

## The choices

The rejected options were reasoned about, not built.

| option | verdict |
|---|---|
| Shares that add up | Replicas need half the default heap, so every other share would be a fifth of what it was, even on a node with ten partitions. |
| A larger heap than `--memory` pays for | The collector would use it all, on every node. |
| Close clients when the heap is nearly full after a collection | The news comes too late. |
| **One account that the budgets borrow from** | Each budget keeps its own way of waiting or closing. Only its limit moves. |

State (replicas, groups, producers) arrives through logs, so a node cannot refuse it. It is counted ten times a second, and clients
borrow what it leaves. That cost small nodes something: at 256 MB a node now runs 11,000 replicas where it took 20,480, and
about 2,000 connections when its memory for producers is full. On a default node with 51,200 replicas there is room for about 4,000.

Direct memory is taken only as it is used, so there the JVM's limit was raised above the sum of the budgets. That keeps the node alive,
and does not make it smaller: under these floods its peak resident size was 505 to 556 MB, against the 506 that 256 MB and the JVM should come to.

## Three smaller holes

- **A large publish to a stalled partition** was admitted whatever its size, and could congest the node. It must now leave a quarter of the budget.
- **Tiny publishes to a stalled partition** were refused at once and held nothing, so no budget slowed them, and one cycle ran
  thousands. A connection whose last publish was refused now takes turns. That exposed a worse fault: the flood's sockets now filled up,
  and when it hung up, Netty handed over all their contents in one cycle. The node stood still for 30 s and
  ran out of direct memory. The ceiling is now checked at each such read, and the buffer doubles where it was copied for every read.
- **Zstandard's window** is native memory. Refusing large windows would refuse every batch of levels 20 to 22, so such a batch may unpack to 8 MiB.

## Results

Three nodes at 256 MB, one of them attacked, on a busy machine and in one run each, so times are rough. The p99 is that of a
Java producer on its worst partition. None of its sends failed where the node lived.

| attack | before | now |
|---|---|---|
| all floods, with stress on direct buffers | out of direct memory | lives; p99 97 ms |
| all floods, with stress on the heap | lives; p99 2.5 s | lives; p99 0.96 s |
| the same, with 9,000 partitions | out of heap | lives; p99 0.56 s |
| 300 connections of tiny publishes to a stalled partition | p99 0.88 s; a new client timed out | p99 0.30 s; a new client waited up to 2.2 s |

## What is left

- The sum allows 27 MiB for large messages in passing. That is an estimate: two reads from disk, two Snappy blocks, a request being
  decoded and a publish being copied can be more, if all fall in one instant on a heap that is otherwise full.
- Entries that cannot commit push out clients and producers, but no room is kept for them beside the most replicas and full groups.
- A link to a peer may queue 64 MiB, and the sum allows for two. Frames that arrive from peers, and the cluster's metadata, are not counted.
- With 9,000 partitions and all floods, 9 of 10 requests for metrics took over 2 s. The cause was not looked for.
- While one kind of client holds all that can be borrowed, others have only their floors. That needs quotas by user.

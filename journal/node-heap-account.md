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

## How the memory is divided

A buffer that a client can keep is allocated by itself and not from a pool's chunk, so it holds no more than it is charged.
Each HTTP budget has one half for reservations up to 64 KiB and one for larger ones, and the last reservation may overdraw a half.

The shares are ceilings, and those on the heap add up to more than the heap. So the heap is divided as it is used:

1. 48 MiB is for the node itself and for large messages in passing. Copies and repairs from peers hold at most 12 MiB of it.
2. State comes next: replicas with their segments, consumer groups, entries that cannot commit, and producers in what those leave.
3. Clients' budgets borrow what state leaves of three quarters of the heap, and at least 8 MiB. Each has a sixteenth of its
   share whatever the others hold. Connections and fetch sessions may borrow only three quarters, and connections are closed if state grows into that.

When `keelson_heap_borrowed_bytes` reaches `keelson_heap_lendable_bytes`, each of these budgets counts as full: raise `--memory`.
With little state there is 168 MiB to lend by default, and 38 MiB at `--memory 256m`.

Direct memory is divided in the same way, and `keelson_direct_borrowed_bytes` and `keelson_direct_lendable_bytes` show it. The store, the cleaner's map, the links' buffers and room for a few of the largest messages come first.
`kafka_requests`, `kafka_responses` and `http_responses` borrow the rest, and at least 8 MiB. When that is used up, large messages take turns and fetches get shorter answers.
Links cannot be refused memory, and each that is backed up can hold 64 MiB. So links, a flood of small requests, or messages of many megabytes with a `--memory` below 512m can take direct buffers past their half, and the JVM's limit is set above that.
Unpacking a batch takes up to 8 MiB of native memory on each of seven background threads, and for one Snappy block of that size up to 8 MiB more.
A shard unpacks at most 256 KiB of a batch itself, and leaves a longer batch to those threads.

A quarter of `unanswered_publishes` is kept for the node's own clients, whatever other nodes forward. Reads from disk hold up to 16 MiB, and fetch sessions a twentieth of `--memory`.

# SG6: A burst of publishes ended a node whose rooms were full

**Found by** a model that tested 0.6.0 at `--memory 256m`. It shows at the default too.

**How it showed.** The nodes took producers and then partitions until they refused more. Batches of 500 KB then ended one with `OutOfMemoryError`.

**Cause.** The report blamed packing's buffers. A dump of the heap showed that they were under half of it.

| on a heap of 128 MB | MB | fix |
|---|---|---|
| The write-ahead log's last cut held its callback, and so a whole finished checkpoint with a second snapshot of every producer. | 12 | The cut lets go of it. |
| Packing's buffers, some of which took a whole region each | 10 | The log has one compressor, and packs in pieces. A flush lays a long entry out in pieces, and makes no copy of it. |
| Each thread kept a buffer for publishes, and one for each link, of up to a megabyte. That was with four threads, and a node can have 33. | 9 | `KeptBuffers` gives all of them one room, of 4 MiB on a small or full node. |

With those fixed, two default nodes still died. A replica takes about 4,000 bytes, where 3,250 were counted. And producers made way for replicas only if the replicas came first.
A node now counts 3,800 and the segments, and registers less room for replicas when other state has taken it.

**Options for the replicas.** A lower fixed limit would be 40,000 at the default, also for nodes with few producers. Making a replica 700 bytes smaller needs changes in some thirty classes.

| `--memory` | producers; replicas | heap after the burst, MB | |
|---|---|---|---|
| 256m, before | 265,000; 11,000 | 107 of 128 | one node died |
| 256m, buffers fixed | 265,000; 11,000 | 92 | |
| 256m, all fixed | 265,000; 10,000 | 87 | |
| default, buffers fixed | 667,000; 51,000 | 311 of 320 | two nodes died |
| default, all fixed | 667,000; 45,000 | 261 | |
| 8g, buffers fixed | 1,372,000; few | 157 of 4,096 | its rooms were far from full |

Each is one run, on a busy machine.

**Elsewhere.** These were in no budget either.

- Queues' windows on followers and spares, and what a Kafka connection remembers of up to 256 partitions. Both now count as state.
- Up to 16,384 searches by key, whatever the length of their keys. They now have a share.
- The encoders that copy a compacted log to the bucket. They are charged to the archive.
- The place of every block that a search passed. Beyond 4,096 only those that an index needs are kept.

The sum in `MemorySharesTest` lacked the floors of MQTT and keys, and did not hold with them below 512m. A small node that is full of state now lends 4 MiB at least, and not 8.

**Tests.** `CheckpointMemoryTest`, `KeptFramesTest`, `ScratchTest`, `CapacityTest`, `MemorySharesTest`, `WindowMemoryTest`, `ProducerSessionTest` and `BlockPlacesTest`.

**Cost.** A node with many producers or groups takes fewer replicas, and one with many replicas fewer producers. A buffer that finds no room is made anew for each use, and a long entry is copied twice in a flush. Neither was timed.

**What is left.**

- The rooms of groups, transactions, queues and MQTT do not shrink for replicas and producers that came first, and all of them together do not fit ([SG7](sg7-rooms-pass-the-heap.md), since fixed).
- Messages of 8 MB still ended a full node of 256m. It held three at once, in a checkpoint, a read for a follower and a frame ([SG9](sg9-large-messages-end-a-full-node.md), since narrowed).
- During the burst a full node makes a full collection every few seconds.

# SG9: Messages of 8 MB ended a small node that was full of state

**Found by** the author of the fix of [SG6](sg6-burst-ends-full-node.md).

**How it showed.** Three nodes of `--memory 256m` took producers and partitions until they refused more, and then batches of 8 MB from four clients. Two ran out of heap before any batch was saved.

**Cause.** The heap keeps room for two such messages in passing. A recording of allocations showed far more copies than the three that had been suspected. These are one node's, in 25 s, after the checkpoint's copy was gone.

| copy | count | now |
|---|---|---|
| out of the store's memory, only to see whether the entry is there | 78 | gone |
| a frame for each follower | 59 | off the heap |
| out of the store's memory, to be sent | 59 | as before: one at a time on each thread |
| the payload that is built for a publish | 25 | off the heap |
| a publish that waits | 15 | as before, and charged to a budget |
| a message on its way to another thread | 13 | off the heap |
| an entry that awaits its commit when the store needs its memory | 9 | as before, and counted as state |
| a read from a segment | 3 | as before |

**Fix.** Copies of 2 MiB or more that end at a known moment are made outside the heap (`OffHeap`), and a checkpoint writes an entry in pieces.
Direct buffers that the collector frees were ruled out, since they would pile up to the JVM's limit between collections.

| one run each, on a busy machine | partitions | saved | nodes that died |
|---|---|---|---|
| before | 11,000 | none | two |
| after | 9,000 | 720 MB | none |
| after, with a node paused for 2 s in every 5 | 9,000 | 264 MB | none |

The later runs have fewer partitions, and about 5 MB less state, because of [SG7](sg7-rooms-pass-the-heap.md)'s fix.

**Tests.** `LargeMessageHeapTest`.

**Cost.** None below 2 MiB. A larger copy takes page faults, and freeing a frame or a message between threads takes a moment of every thread. Neither was timed.
The copies now count beyond `--memory`: with the pauses, the nodes reached 505 to 521 MiB ([N30](n30-large-messages-pass-the-memory.md)).

## The copy that is sent

Every shard could hold one of these at once. It is now made outside the heap too, and freed as soon as its frame has been filled. One more test of whether an entry is in memory made a copy, and no longer does.
`LargeMessageHeapTest.itsCopiesForTheFollowersTakeNoHeap` counts 4.1 copies for a publish, and 6.1 without the fix. The cost is that of the others, and was not timed either. Entries below 2 MiB are copied as before.

Before this change, nodes of 256m with full rooms had saved 375 messages of 8 MB in [ten minutes of overload](../overload-with-full-rooms.md), and none had ended.

**Still open.** Three kinds of copy remain on the heap, and nothing bounds the reads from segments but their number for each shard and follower. So `MemorySharesTest.whatThreadsKeepLeavesRoomForTheCopiesOfTheLargestMessage` still fails.

# N30: Messages of 8 MB take a node past the memory that is promised

**Found by** a tester of the core, on real processes.

**How it showed.** Five nodes with `--memory 384m` and 8 shards ran a mixed load under faults, with two publishers of messages up to 8 MB. They reached 653 to 671 MiB in four runs, where promise 11 allows 634.
That is well within the 512 MiB beyond `--memory` that the launcher demands, so no node is killed for it.

**Cause.** Native memory tracking showed up to 232 MiB of direct buffers, where half of `--memory` is 192. The store and the cleaner's map are 120 of that, and the budgets held 15. Most of the rest was in no budget, and was not in use:

- The JDK reads a file into a heap buffer through a direct buffer of the same size, and keeps that for the thread. So each disk thread held 8 MB for good.
- Each thread had an arena of its own in Netty's pool, with its own chunks of 4 MB.
- `malloc` raises its threshold whenever a large block is freed, and then keeps blocks of that size.

**Fix.** `FileDisk` passes heap buffers in pieces of 256 KiB. The launcher allows one arena for each 320 MiB, and fixes `malloc`'s threshold at 2 MiB.

| on real processes, one run each | promised, MiB | before | after |
|---|---|---|---|
| the load above, for 150 s with pauses, cuts and frozen disks | 634 | 660 | 562 |
| the same with `--memory 256m`, and another seed | 506 | | 483 |
| four publishers of 8 MB messages and two readers, with frozen and paused replicas; three nodes of 256m | 506 | | 486 |
| the same on five nodes | 506 | | 479 |

**Narrowed** since by [one account for direct memory](../one-account-for-direct-memory.md), which also replaced the test below.

**Still open.** A lower cap on each link's queue was tried, and undone. With 6 MiB, which is what fits, no read of a message of 8 MB got through a slow link (`ForwardedFetchTest.largeRepliesDoNotPileUpInASlowLink`). At 384m the store, the cleaner's map and what clients may overdraw take 179 of the direct half's 192 MiB, so even one message of 8 MB on each of two links is too much.
And entries that waited for a short queue would starve behind forwarded publishes, which share it. A fix needs entries that travel in pieces, which has not been tried.

**Left open then.** What is in use has a limit in each budget, but none for their sum. Floods that fill all budgets at once, with two links backed up, can still pass the promise, as [the guarantees](../../docs/guarantees.md) say.
At 256m the store and the map leave 48 MiB for direct buffers, and one message of 8 MB on each of four links, each way, is more. One account for all of them would need a store that gives memory back, and was not built.

**Test.** `LargeMessagesIT` measures a real node. `MemorySharesTest.directBuffersStayWithinTheirHalfOfTheMemory` adds up the budgets, and is expected to fail.

**Cost.** A read of 8 MB takes 32 system calls. Threads share an arena's lock when their own caches miss, and a buffer of over 2 MiB takes page faults each time. None of that was measured.

## Looked at again, for 0.7.0

Nothing was built. Each of these was ruled out by arithmetic or by reading.

| idea | why not |
|---|---|
| one allowance for all links' queues, and one message for a link whose queue is empty | That is 16 MiB for two links, and as much for the frames that they are receiving. At 384m there are 13. It would also let forwarded publishes starve entries. |
| queue a backed-up frame on the heap, which is resident anyway | It would turn too much memory into [a crash](sg9-large-messages-end-a-full-node.md). |
| queue a position in the store's memory, and copy as the socket takes it | A stuck link would then hold the store's memory, and stop every partition. |

So the fix is still entries that travel in pieces, and are put together in the receiver's store. SG9's fix has moved passing copies off the heap, where they add to this bug.

## Under overload with full rooms

[Ten minutes of that](../overload-with-full-rooms.md) took nodes of 256m to 615 MB, where 518 are promised, and default ones to 1,048, where 921 are. Native memory tracking gave this for a node of 256m.

| part | MiB |
|---|---|
| the heap | 128 |
| direct buffers, passing copies and the jars | 126 to 144, and 167 at the peak |
| 25,000 classes, which are loaded ahead so that no loop waits for one, and their symbols | 123 |
| compiled code | 42 |
| the collector, not all of it resident | 44 |
| freed, and kept by `malloc` | 23 |

So the JVM's part leaves nothing of the 250 MB, and links are not the only cause. Options for the JVM were tried for three minutes each.

| one run each | peak, MB |
|---|---|
| as it is, with the tracking | 613 |
| Netty's chunks of 1 MiB in place of 4 | 616 |
| no huge pages, a small mark stack, and `malloc` mapping from 256 KiB | 594 |

None comes near, and the last would cost page faults on the main path, so none was kept. Loading fewer classes ahead has the most to give, and was not tried, since loops would then wait for them.

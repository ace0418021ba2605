# N30: Messages of 8 MB take a node past the memory that is promised (open)

**Found by** a tester of the core, on real processes.

**How it showed.** Five nodes with `--memory 384m` and 8 shards ran a mixed load under faults, with two publishers of messages up to 8 MB. They reached 653 to 671 MiB in four runs, where promise 11 allows 634.
That is well within the 512 MiB beyond `--memory` that the launcher demands, so no node is killed for it.

**Cause.** By native memory tracking at 667 MiB: 192 of heap, 227 of direct buffers, and 248 for the JVM itself. So nothing is left over when direct buffers pass their half of `--memory`, and no one budget holds them to it.
The budgets that have metrics held 15 MiB at that moment. By reading, the rest is the store's spare chunks, the cleaner's map, Netty's pool, and peers' frames, which are in no budget.

**What was tried.** One run of 150 s for each, with the same faults:

| | MiB |
|---|---|
| as it is | 671 |
| two arenas in Netty's pool | 639 |
| that, and `malloc` mapping each block of 1 MiB or more by itself | 630 |

The last passes by less than runs differ, bounds nothing, and has a cost in speed that was not measured, so neither was kept. A fix needs one account for all direct buffers, as the heap has, and a store that gives its spare chunks back.

**Test.** `MemorySharesTest.directBuffersStayWithinTheirHalfOfTheMemory` is expected to fail. It adds up the budgets, and measures no process.

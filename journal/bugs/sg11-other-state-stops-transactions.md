# SG11: Other state kept a known producer's transactions out

**Found by** a model that tested the fix of [SG7](sg7-rooms-pass-the-heap.md) on real processes, before any release had it.

**How it showed.** On three nodes of `--memory 256m`, a producer's transaction joined 1,000 partitions. Producers, partitions, offsets and retained messages then filled the heap. From then on the same transaction got `POLICY_VIOLATION`, though no other was open. 0.6.0 allowed it on nodes that were full of producers and partitions.

**Cause.** The reserve for open transactions was half of the IDs' present limit. An idle producer holds next to nothing, so the account kept nothing for its next transaction, and the limit fell to a thirty-second.

**Fix.** The reserve is half of the IDs' full room, as in 0.6.0, and the account always keeps the heap for it.

**Test.** `TransactionsTest.otherStateCannotKeepAKnownProducersTransactionOut`. `MemorySharesTest.allRoomsFitInTheHeapAtOnce` counts the reserve.

**Cost.** A sixty-fourth of `--memory` is kept from other state, also where nobody uses transactions. By default that is 10 MiB, or the room of 2,800 replicas on a node that is short of heap.

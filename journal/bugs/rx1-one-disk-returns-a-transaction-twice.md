# RX1: One disk returns the messages of a long transaction twice

**Found by** a tester, a model, in the fix of OT6. No release has it.

**How it showed.** A recovery lost the commit of a transaction with 150 batches, and the operator aborted it. One disk came back with the commit, and 61 of the messages were returned twice.

**Cause.** The file returned its own copies of the batches, and `LostCommits` then returned the partition's. Only the ledger kept them apart. Other messages lay between the batches, so each took one of its 120 ranges.

**Fix.** A node remembers which such batches its files have returned, and does not take those from the partition.

**Test.** `ReturnedMessagesTest.oneDiskReturnsEachMessageOfALongTransactionOnce`.

**Cost.** One offset in memory for each such batch, until the node's files have been gone through. A second disk, or a restart meanwhile, can still bring them again (J20).

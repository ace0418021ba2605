# KA1: Aborted transactions fill the heap

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After about 120 aborts over 6,000 partitions a node ran out of memory, and a restart freed nothing.

**Cause.** Each replica kept its last 256 aborts, in no budget.

**Fix.** A node's replicas with transactions share 32,768 aborts equally. A replica keeps four until its shard has reviewed it, so large snapshots of 0.4.0 load too. The format is unchanged.

**Cost.** Readers search the log for markers sooner on a crowded node, and after a restart.

**What is left.** A snapshot keeps the aborts that it was made with until the next one replaces it.

**Test.** `PartitionTransactionsTest.replicasShareOneBoundOnAbortsAndStillHideThemAll`.

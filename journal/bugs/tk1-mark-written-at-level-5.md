# TK1: Compaction wrote a mark at level 5 that 0.4.0 misreads

**Found by** a tester, a model, in the fix for [CO10](co10-earlier-batch-taken-for-the-last.md). No release had it.

**How it showed.** A node of 0.4.0 answered true retries with 409, after a downgrade, or after it had copied a compacted partition from an upgraded node.

**Cause.** Compaction marked superseded batches at any feature level. 0.4.0 takes a marked batch for another producer's.

**Fix.** A pass maps producers and marks batches only if the cluster was at level 6 when the pass began.

**Cost.** CO10 is fixed only from level 6.

**Test.** `ForgottenProducerTest.compactionMarksEarlierBatchesOnlyFromLevelSix`.

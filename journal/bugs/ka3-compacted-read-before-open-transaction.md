# KA3: A compacted stream cannot be read up to an open transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A read just before an open transaction got 503 until that ended.

**Cause.** Compaction had removed the last batch before it. The read found the open batch, and had nothing to show.

**Fix.** The reader gets an empty batch up to the stable offset, or over Kafka an abort marker.

**Test.** `PartitionTransactionsTest.aReaderCrossesWhatCompactionRemovedJustBeforeAnOpenTransaction`.

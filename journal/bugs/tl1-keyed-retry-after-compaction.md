# TL1: A keyed device that had left memory had its retries stored again

**Found by** a tester, a model, on real processes.

**How it showed.** Compaction had removed a device's last message in one partition. After a day's idleness, retries of its earlier messages there were stored again, though their originals were still in the log.

**Cause.** [CO10's fix](co10-earlier-batch-taken-for-the-last.md) hides a producer's earlier batches from the search, since an unknown producer must begin at 0. Where numbers are spread over partitions, it may begin anywhere.

**Fix.** For such a device the search takes the last batch that is left, as it did in 0.4.0.

**Cost.** A superseded batch takes two keys in the filter of devices. A lone retry of the very next number follows on, and is stored as in 0.4.0. While the device was unknown there, the front door asked the other partitions, and could refuse it.

**What is left.** A retry beyond that batch is still stored again, whether compaction or a deletion removed its original. Only the front door could tell, by asking the other partitions first. That has not been tried.

**Test.** `KeyedPublishTest.aRetainedMessageIsNotStoredAgainThoughCompactionHasRemovedALaterOne`. The one after it shows what is left.

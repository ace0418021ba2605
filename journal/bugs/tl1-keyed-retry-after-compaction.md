# TL1: A keyed device that had left memory had its retries stored again

**Found by** a tester, a model, on real processes.

**How it showed.** Compaction had removed a device's last message in one partition. After a day's idleness, retries of its earlier messages there were stored again, though their originals were still in the log.

**Cause.** [CO10's fix](co10-earlier-batch-taken-for-the-last.md) hides a producer's earlier batches from the search, since an unknown producer must begin at 0. Where numbers are spread over partitions, it may begin anywhere.

**Fix.** For such a device the search takes the last batch that is left, as it did in 0.4.0. A partition also tells the front door when it may have forgotten later numbers.
If another partition vouches for a later one, the retry gets `sequence-used`. Before that, [J14's fix](j14-number-reused-with-another-key.md) called such a true retry reused, and its device then stored it again under a new number.

**Cost.** A superseded batch takes two keys in the filter of devices. The next message of a device whose last batch was compacted away needs every partition.
Where a partition has dropped devices and messages, a number that really is reused under another key gets `sequence-used` too.

**What is left.** After a recovery or a restore, a number that a partition lacks is either forgotten or lost, and the log is the same. A lost one must be stored. A device whose very last message is gone is forgotten, as the guarantees say.

**Test.** `KeyedPublishTest.aRetainedMessageIsNotStoredAgainThoughCompactionHasRemovedALaterOne` and the three after it. The fifth shows what is left.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). The text above describes 0.5.0.

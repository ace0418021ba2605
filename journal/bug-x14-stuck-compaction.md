# X14: One batch ends its partition's compaction

**How it showed.** An LZ4 batch of 300 KB that unpacks to 15 MB made every compaction of its partition fail, on all replicas. The status said that all was well.

**Cause.** Compaction writes a batch again with the codec's defaults, and the result was longer than any batch may be.

**Fix.** A compacted topic refuses a batch that unpacks to more than 8 MiB. Whatever remains of an accepted batch can then be stored, if need be uncompressed. A longer batch that is stored already is tried in
Zstandard with the longest window, which suffices for the audit's. A partition whose compaction fails makes the status `degraded`, and counts in `keelson_partitions_uncompactable`.

**Still open:** a batch that was stored before its topic was compacted, or by an earlier release, and that neither codec brings within 8 MiB. Keeping it whole would bring deleted keys back once their tombstones
had gone, and splitting it needs entries of several batches. The status names the node, and compaction goes on once DeleteRecords has removed the batch.

**Test.** `RecompressionTest`, `BatchFilterTest` (which also shows what is open), `CleanerLimitsTest`, `NoticeTest`.

**Cost.** The new limit on compacted topics. A batch may change its codec in compaction.

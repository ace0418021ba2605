# CS2: Compaction removed a partition's last message

**Found by** a tester, a model.

**How it showed.** A connector was deleted, and the tombstones that said so were purged. A Connect worker with `connect.protocol=compatible` that started afterwards rebalanced until a connector was changed.

**Cause.** A worker names its version of the settings by the last message that it has read, and all must agree. Kafka never compacts its open segment, so the last message stays. Keelson closes an idle segment by its age.

**Fix.** A pass keeps the last message below its end, even if that is a tombstone that is due. Markers and aborted batches do not count as later messages.
If mapping met no message, as in a pass that only purges, the pass first reads segments backwards until it finds one. The tombstone does not age again, and goes in the first pass that has a later message.

The pass does not look beyond its end for later messages, since it does not know how their transactions ended.

**Test.** `CompactedLastBatchTest.thePartitionsLastRecordStaysThoughItIsATombstone`, `CleanerTest.lastMessageStaysUntilALaterOneIsCompacted` and the one after it.
Tests in `CleanerTest`, `CompactedTopicTest`, `CleanupThroughTheLogTest` and `CompactedTopicIT` awaited the removal of a tombstone that was the last message. They now save a message after it.

**Cost.** One tombstone in a partition, with its key, can outlast `delete.retention.ms` without limit. A pass that only purges reads its last segment once more.

# OP5b: An append doubles what was sent again after partitions were added

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A recovery gave up a device's keyed messages. The stream grew, the device sent them again, and the append stored them once more.

**Cause.** The retry is in another partition, or under another producer ID, which was a one-way hash of the device's first key and the number of partitions.

**Fix.** In a stream that is made at level 6, that ID is the first key under a mask. The append works out each message's later homes and IDs (`LaterHomes`), and reads those partitions too. From one partition that works at any level.

**Cost.** A field at level 6. In a stream that has grown, each partition's append may read all the others, from the time of its oldest message.

**What is left.** An older stream's IDs cannot change, since its partitions know devices by them. Number and content alone would drop another device's equal message.

**Test.** `PublishAfterLossTest.appendLeavesOutKeyedRetriesFromAfterPartitionsWereAdded`. `appendLeavesOutRetriesFromAfterAGrowthInAStreamOfLevel5` is expected to fail.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

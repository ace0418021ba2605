# J13: A true retry gets 409 if its original is gone

**Found by** a model, by reading.

**How it showed.** A device retries a batch that has expired or been compacted away, and gets `sequence-used`. Nothing is stored, and the answer says where to go on.

**Cause.** There is nothing left to compare the retry with.

**Fix.** In part. The checksum that a replica kept of a device's last single message now covers its last batch, which is what a device retries when an answer is lost. An ignorable section of the snapshot has it too, so it outlives a restart.

**Cost.** Every replica takes a CRC-32C of each uncompressed record of a device. That has not been timed. A snapshot takes four more bytes for each producer.

**What is left.** An earlier batch has no fix in bounded room. The message is a retry, or another one under the same number, and only something of the original tells which. To answer 200 unchecked would drop a different message.
The last batch is not covered if it is compressed or cut differently. A snapshot leaves the checksums out if they would take it past 8 MiB: at 65,000 busy producers, or 186,000 idle ones.

**Test.** `KeyedPublishTest.aRetryIsADuplicateThoughItsOriginalHasExpired`, with the batch that first failed, and with one that has another key in between. `aRetryOfAnExpiredBatchIsADuplicateThoughEveryNodeHasRestarted`. The one after that is expected to fail.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). The text above describes 0.5.0.

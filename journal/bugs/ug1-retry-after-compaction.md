# UG1: A true retry gets an error once compaction has removed its original

**Found by** a model, testing 0.6.0.

**How it showed.** A client that may reuse its numbers, as kafkajs does, retried its last batch and got `UNKNOWN_SERVER_ERROR`. 0.5.0 gave the offset.

**Cause.** With the original gone, only a checksum can tell a retry. A partition kept one for devices alone. A Kafka producer's row used that cell for the period of its ID.

**Fix.** The period has moved into the row's span, which Kafka producers did not use, so every row has a checksum and is no larger. Snapshots have the old sections unchanged, and an ignorable one with the checksums.
The batch's own CRC would have been free, but kafkajs gives each attempt new timestamps. A transaction's batch gets none, since its original may have been aborted.

**Cost.** Every replica takes a CRC-32C of each uncompressed record of an idempotent producer. That has not been timed. A snapshot takes four more bytes for each producer.

**What is left.** As in [J13](j13-retry-of-an-expired-message.md), an earlier, compressed or transactional batch still gets the error.

**Test.** `RemovedOriginalTest`.
## All eight remembered batches have checksums

A client retries only what it has in flight, which is five batches at most. The checksum now moves with a batch into the row's earlier ones, and the ignorable section 23 of a snapshot has those.
So a plain retry of kafkajs is recognized whichever batch it was, and so are a device's last eight requests.

One running digest of all messages would not do. It could confirm a retry only from the digest of what came before, which is what is missing.

**Cost.** Up to 28 bytes more for a busy producer, in memory and in a snapshot. **Left:** compressed and transactional batches, and a producer whose earlier batches a crowded node has dropped.

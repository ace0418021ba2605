# KX1: After one failure, a producer's earlier events are all refused

**Found by** a model, testing the fix of [N49](n49-librdkafka-renumbers.md#batches-before-the-last-eight). No release has it.

**How it showed.** A Java producer gave events their own times. It sent 40 MB, its leader was restarted, and one message was too large. Its next 20 messages, with earlier times, all got `UNKNOWN_SERVER_ERROR`, and none was stored.

**Cause.** The failure raised the producer's epoch. The leader read 32 MiB in search of the message, and then refused it because it was not the latest. That refusal raised the epoch again, so the next batch fared the same.
A connection can vouch for a batch, but only if it has acknowledged the whole epoch.

**Fix.** The leader no longer refuses a message that it has not found. It first reads another 32 MiB, forward from the log's first batch that is as late as the message. While times rise, that is where an original is.

**Cost.** Up to 64 MiB of reads for an epoch's first batch. An original that is over 32 MiB from both ends of the search is stored twice, as in 0.6.0, where the first fix refused it. An original with very much of earlier times after it is now found.

**Tests.** `RenumberedBatchTest.newMessageIsStoredThoughNotAllBeforeItCanBeCompared` and `batchIsNotStoredAgainThoughVeryMuchHasFollowedIt`.

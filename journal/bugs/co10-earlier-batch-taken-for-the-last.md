# CO10: After compaction, a retry was stored again over a newer value

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A producer had left memory, and compaction had removed its last batch but not an earlier one. A retry of the last was taken for the next batch.

**Cause.** The search took the last batch that it found for the producer's last.

**Fix.** From level 6, compaction maps producers as it does keys, and marks every batch but a producer's newest as superseded, in the eight bytes before the batch. The search passes over those. So a producer whose last message has gone is forgotten, as after retention, and is told that the partition expects 0. To keep an empty batch instead would have given readers many empty batches, at which some clients fail.

**Cost.** Each producer takes a slot in compaction's map, and a segment is rewritten when a batch in it is first superseded. It needs level 6, since [0.4.0 misreads the mark](tk1-mark-written-at-level-5.md).

**What is left.** Batches that were compacted below level 6 get their marks only when their producer writes again. No later pass can mend that: once the last batch is gone, the log is the same as if it had never been sent, and the retry is then a new message that must be stored. A Kafka client that is told to start from 0 does so by itself, and sends what it still holds as new.

**Test.** `ForgottenProducerTest.earlierBatchIsNotTakenForTheLastOnceCompactionHasRemovedThat`.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). The text above describes 0.5.0.

**Kafka's clients, in 0.6.0.** In such a stream, a batch that is not found gets [the answer "unknown"](n49-librdkafka-renumbers.md) if compaction has passed messages as late as its own timestamp, in any epoch. A later message is stored as before.
Under LogAppendTime only the old epoch is refused, so a second unanswered batch can still be stored again. This ran only in the simulator: `retryIsNotStoredAgainThoughItsOriginalWasCompactedAwayAtLevelFive`.
**Since then** the next four epochs are refused too, since a client has five batches in flight, and each refusal renumbers the rest. An innocent producer that returns to such a stream gets five errors, where it got one.
To refuse every epoch would stop it for good, so a batch whose epoch has risen further is still stored. The tests are `ForgottenProducerTest.underAppendTime*`.

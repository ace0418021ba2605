# PB7, SG4: Packing stopped, and said nothing

**Found by** two models that tested 0.6.0.

**How it showed.** With a photo of 100 KB after each 1,500 JSON events, the JSON kept 88% of its size on disk, and not 7% (PB7).
With batches of over 512 KB, which librdkafka sends under load, the write-ahead log wrote 1.05 bytes for each byte, and not 0.17 (SG4). A volume that was sized by the guide would overflow.

**Cause.** Segments, the log and the bucket each had a rule of their own that tried nothing for a long time after one failure: for 64 blocks, 64 frames' worth and 7 blocks. The log gave up on any frame that was longer than its buffer.

**Fix.** All three use `PackingTries`. What a sample shows to be noise is passed over, and delays nothing. After other failures the pause doubles up to 64 parts, so it is never longer than what failed to shrink.
A long frame is packed in pieces of 256 KB. Zstandard reads frames that follow each other as one, so the format is the same, and 0.6.0 reads it.

**What failed.** The sample alone is not enough, since a photo in Base64 does not look like noise, and does not halve. Doubling alone would lose as much JSON as there are photos.

**Tests.** `BlockWriterTest`, `PackedLogTest` and `ObjectPackerTest`. `PackedLogTest` had asserted the pause after noise, and now asserts that there is none.

**Cost.** Each block is sampled, which takes a hundredth of a try. Text that never halves is tried seven times more in each file. Long batches now pay the log's 2 µs for each KB. None of this was timed.

**What is left.** The bucket still gets a batch of over 2 MiB as it is, since 0.6.0 refuses a longer packed block.

# CO9: A saved batch was told of a gap once its producer was back in memory

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A Kafka producer had left memory, and its next batch was stored. A retry of its earlier batch was then out of sequence.

**Cause.** The new row vouches only for the numbers since the return, and the log was searched only for producers with no row.

**Fix.** The log is also searched for a number from before the row's first (`PartitionState.isBeyondMemory`). To let the row vouch for all lower numbers would be wrong for logs in which an earlier release let a producer begin anywhere.

**Cost.** Such a retry waits for one search.

**Test.** `ForgottenProducerTest.kafkaProducerThatIsBackInMemoryHasARetryFromBeforeItLeftRecognized`.

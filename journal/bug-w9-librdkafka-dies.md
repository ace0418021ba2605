# W9: librdkafka producers die of a gap that is not one

**How it showed.** Stock producers stopped with a fatal error: 7 of 24 after one node froze, and any that was forgotten twice, or was busy
while its stream was made again.

**Cause.** A client that is not Java's was told of a gap at once, unless something had ever failed on its connection. But the missing batch may be on
another connection, and a batch that a sick node turned away did not count as a failure. After any failure the client never again got
`UNKNOWN_PRODUCER_ID`. And librdkafka survives even that error only for a batch that it has not retried.

**Fix.** Every client is told of a gap only when it has gone back to the batch, and a batch that is turned away counts in judging that.
If the partition then does not know the producer, it takes the batch as the producer's first, as Kafka does. A partition keeps how many
numbers before the next it has saved, so it calls no lower number a duplicate.

That is not done for a client that gives no name, below feature level 3, or for a batch over 12 hours old if the partition has ever forgotten
a producer, since that could be a retry. Those get `UNKNOWN_PRODUCER_ID`, unless the last answer for that partition was an error.
The leader judges that. When a forwarding node guessed, 5 of 6 producers with old timestamps died while their stream was made again eight times.

**Test.** `SequenceErrorsTest`, and `ForgottenProducerTest` for the partition's part.

**Cost.** A real gap, and an unknown producer, take one more retry: about 0.3 s.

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

**Cost.** A real gap, and an unknown producer, take one more retry: about 0.3 s. See below for librdkafka.

## A relative: one resend proves nothing during a split

**How it showed.** Once, with five nodes split three against two, a stock librdkafka producer was told of a gap and raised its epoch. No duplicate
followed, but a new epoch renumbers batches whose outcome is unknown.

**Cause.** The fix above trusted a client to resend from its oldest batch. This one kept changing between a node on each side. Twice within a second,
a batch was refused on the smaller side, and 0.2 s later, which is how long a leader waits for a missing batch, the next one failed on the larger.
That node saw only the later batch, twice, and took the gap for real.

**Fix.** A client that gives a name other than the Java client's must go back to the same batch eight times, and to no other in between.
A false gap needs that race each time, whereas a real one comes back without end.

**Test.** `SequenceErrorsTest.otherClientsTooMayHaveSentTheMissingBatchThroughAnotherNode`, and the two after it. The race has not been forced on the real client.

**Cost.** Such a client hears of a real gap seven retries later. One that is allowed fewer than eight retries fails the batch without hearing of it.
librdkafka 2.0.2 does not wait to hear of a gap that it made itself: after a batch that was too large, it went on within 0.4 s.

**What remains.** No count is a proof: a node cannot see what the client has sent to another. And a partition that does not know the producer still
takes a batch as its first after one resend, so the same race on a producer's very first batch could save its second before it.
The count also starts again each time if one connection has gaps in 256 partitions and waits over 10 s between retries, so that client never hears of them.
`SequenceErrorsTest` shows the three, as expected failures: `batchBehindOneThatKeepsGoingToAnotherNodeIsNeverToldOfAGap`,
`newProducerWhoseFirstBatchWentToAnotherNodeDoesNotStartAtItsSecond` and `fullTableKeepsCountingForAClientThatWaitsOverTenSeconds`.

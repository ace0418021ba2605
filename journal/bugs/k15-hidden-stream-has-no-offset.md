# K15, K39: A group is told of no offset while its stream is deleted

**Found by** a model, by reading the guides of 0.6.0.

**How it showed.** A consumer assigned itself a partition while the stream was deleted, and was told of no committed offset. It asks only once, so after the restore it began by `auto.offset.reset`, and skipped or repeated messages.

**Cause.** The coordinator kept a hidden stream's offsets, but hid them from every request.

**Fix.** A request that names the partition gets its offset, as long as no live stream has the name. Listings and metrics still leave it out. If a new stream then takes the name, that offset leads to its first message.
An error in place of the offset was rejected: Java's consumer fails for good on an unknown topic there, and retries an unstable offset only until its timeout.

**Test.** `DeletedTopicOffsetsTest.aConsumerIsNotToldThatAHiddenStreamHasNoOffset`. `aHiddenStreamsOffsetsComeBackWithItThoughANamesakeHadItsOwn` had asserted the bug on its way, and now expects the offset there.

**Cost.** None.

**What is left.** `GroupExpiry` drops a hidden stream's offsets once their room is 60% full. `aHiddenStreamsOffsetsComeBackWithItThoughTheirRoomIsMostlyFull` is expected to fail.

## K39: a stream that is made again

A group that starts after that has no offset, and with `latest` skips what the new stream holds. To give it the old offset would mend that, but was not done, for two reasons.
Kafka deletes offsets with their topic, and the guide of 0.6.0 promises the same, so programs delete and create a topic to be rid of them. And the offsets of every deleted stream would have to stay for a week, in the room of the live ones.
`aGroupGoesOnAtTheStartOfAStreamThatIsMadeAgain` is expected to fail.

# DV11: An absent device's backlog is listed as 0

**Found by** a model, testing 0.6.0.

**How it showed.** A truck that was owed 50 messages was listed with none: they were in a stream that was made while it was away, or were unacknowledged.

**Cause.** Only streams with a saved offset counted, and that offset was of the last message sent.

**Fix.** The offset is that of the first unacknowledged message, and matching partitions that are newer than the session count from their start.

**Cost.** None to speak of.

**What is left.** An older stream that a rule or a merge has brought counts only once the client has returned.

**Test.** `MqttOperatorTest.aBacklogCountsWhatIsUnacknowledgedAndStreamsThatAreNew`.

**The rest.** If a rule or a merge has brought an older stream, the session has yet to find where it begins there. The list now gives no backlog then, where it gave one that was too low (`aBacklogIsNotGivenWithoutAStreamThatARuleHasBrought`). To find those starts would ask every such partition for each row of the list.

# DV14: Just after a growth, a message overtakes its topic's backlog

**Found by** a model, testing 0.6.0.

**How it showed.** In 9 of 10 growths from 2 partitions to 3, a moved key's new message came before its saved one.

**Cause.** A session learned of a growth only at its next tick, while the tap of the key's new partition was open.

**Fix.** A message from a stream that has grown since the last review waits, and the review is made at once. If a device's message lies where its key does not belong, the node's own metadata may be old, so the controller confirms that first.

**Cost.** Such a misplaced message waits while the controller is down.

**What is left.** Kafka's producers may place keys as they like, so their messages and HTTP's give no such hint. For those, a node whose metadata lags can still break the order. The read would have to say what its leader knew.

**Test.** `MqttDeliveryTest.aMovedKeyWaitsForItsBacklogFromTheMomentThatPartitionsAreAdded`. No test has the node with old metadata.

## The rest

**Fix.** Any misplaced message now has the controller confirm the metadata, and not only one from MQTT. If that finds no growth, or does not answer in 2 s, the node notes that the stream has another partitioner, and asks no more about its Kafka and HTTP messages until it grows.

**Cost.** For librdkafka's default partitioner, each node asks once for each stream. With the controller down, that one delivery waits 2 s.

**What is left.** A node that lacks the growth, and has such a note. It sees the same as one whose stream has not grown, and to wait would make those deliveries depend on the controller.

**Tests.** In `MqttDeliveryTest`, `aMessageFromKafkaWaitsForItsBacklogOnANodeThatHasYetToHearOfTheGrowth` and `messagesOfAnotherPartitionerComeThoughTheControllerIsAway`.
`aMessageFromKafkaWaitsForItsBacklogThoughItsNodeIsLongWithoutTheController` is expected to fail.

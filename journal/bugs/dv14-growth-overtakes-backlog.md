# DV14: Just after a growth, a message overtakes its topic's backlog

**Found by** a model, testing 0.6.0.

**How it showed.** In 9 of 10 growths from 2 partitions to 3, a moved key's new message came before its saved one.

**Cause.** A session learned of a growth only at its next tick, while the tap of the key's new partition was open.

**Fix.** A message from a stream that has grown since the last review waits, and the review is made at once. If a device's message lies where its key does not belong, the node's own metadata may be old, so the controller confirms that first.

**Cost.** Such a misplaced message waits while the controller is down.

**What is left.** Kafka's producers may place keys as they like, so their messages and HTTP's give no such hint. For those, a node whose metadata lags can still break the order. The read would have to say what its leader knew.

**Test.** `MqttDeliveryTest.aMovedKeyWaitsForItsBacklogFromTheMomentThatPartitionsAreAdded`. No test has the node with old metadata.

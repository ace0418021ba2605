# GO1: A message that is saved after partitions are added is overtaken

**Found by** `bin/chaos`, on three real nodes, just before 0.6.0.

**How it showed.** A publish waited 1.5 s for its partition's copies, and the stream grew meanwhile. The topic's next two messages went to a new partition. Two lasting sessions at one node got those first, and a session at another node got all three in order. Nothing was lost.

**Cause.** [`KeyOrder`](de12-more-partitions-reorder-topic.md) holds a message back until its key's earlier partition has been read to the end that it had when the session learned of the growth. That end is the committed one, so a message that commits later is not waited for.
The run had just had a recovery, but the test needs only a slow partition. By reading, 0.5.0 has the same rule.

**Why it is not fixed.** It was found after the code was frozen. To wait for the leader's uncommitted tail would leave a publish that is still on its way to the leader. The session would have to close the earlier partition, as a numbered publish does.

**Test.** `MqttDeliveryTest.aTopicKeepsItsOrderThoughAMessageIsOnItsWayAsPartitionsAreAdded` is expected to fail. `aTopicKeepsItsOrderForASessionThatLeavesAfterPartitionsAreAdded` is the same without the wait, and passes.

## In 0.7.0

**Fix.** [Growth is a barrier](../growth-barrier.md). A keyed message with no number says among how many partitions it was placed, and a closed partition refuses it. The node places an MQTT message again, and answers HTTP with 503. A session closes a partition before it takes its end. `bin/chaos` no longer excuses the overtaking.

**What is left.** Kafka's producers place their own keys, and cannot be refused. Nor is an HTTP batch with no numbers that spans partitions, since its retry would double a part. Such a message is waited for if its leader has it when the partition is closed, and not if it is still on its way.

**Tests.** The test above passes. `aMessageThatReachesItsPartitionAfterTheGrowthIsPlacedAgain` has a message that is late on the network.

**Test of what is left.** A Kafka producer's message is held up between its gateway and the leader, and is retried. `MqttDeliveryTest.aMessageFromKafkaIsNotOvertakenThoughItIsOnItsWayAsPartitionsAreAdded` is expected to fail.

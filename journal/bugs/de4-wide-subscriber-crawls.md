# DE4: A subscriber catches up on only 16 partitions a second

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Of 2,000 messages in as many streams, about half expired before they were sent.

**Cause.** Four stopped cursors were reopened at a time, and one that caught up kept its turn until the next tick.

**Fix.** A turn ends with the first message. A cursor that stopped for a new history needs no turn.

**Cost.** None.

**Test.** `MqttDeliveryTest.aBacklogInManyPartitionsComesAsFastAsItIsAcknowledged`.

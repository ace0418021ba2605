# UD4: After a growth, a transaction holds back earlier messages

**Found by** a tester, which is a model.

**How it showed.** While a session was away, its stream grew and got 20 messages, and then a transaction opened. The session lacked 7 of them until the commit.

**Cause.** By the code, `KeyOrder` has a new partition wait until the old ones are read to the ends that they had when the session returned. Those lie beyond the open transaction.

**Not tried.** To end the wait at the growth's milestone would break the order of a Kafka producer that keeps to the old partitions.

**Looked at again for 0.6.0, and left.** To end the wait at the open transaction is wrong too: an older message of the same key may lie behind it, and nothing orders two partitions' offsets.

**Test.** `MqttDeliveryTest.aTransactionHoldsBackNoEarlierMessageAfterPartitionsAreAdded`, expected to fail.

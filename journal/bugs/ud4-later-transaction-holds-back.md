# UD4: After a growth, a transaction holds back earlier messages

**Found by** a tester, which is a model.

**How it showed.** While a session was away, its stream grew and got 20 messages, and then a transaction opened. The session lacked 7 of them until the commit.

**Cause.** By the code, `KeyOrder` has a new partition wait until the old ones are read to the ends that they had when the session returned. Those lie beyond the open transaction.

**Not tried.** To end the wait at the growth's milestone would break the order of a Kafka producer that keeps to the old partitions.

**Also wrong.** To end the wait at the open transaction is wrong too: an older message of the same key may lie behind it, and nothing orders two partitions' offsets.

**Fix.** The session looks. Where an old partition's stable offset is short of its end, it reads what lies between, once, as stored. If no key there has moved away, the wait ends at the stable offset.

**What is left.** If one has, or if more than one read of 256 KB lies there, messages wait for the transaction as before. That costs time only, and the guide says so.

**Cost.** One more question to each old partition, when a session learns of new ones.

**Tests.** In `MqttDeliveryTest`, `aTransactionHoldsBackNoEarlierMessageAfterPartitionsAreAdded` failed before. `aKeyThatHasMovedStillWaitsForItsOlderMessageBehindATransaction` keeps the order.

## In 0.7.0

**Fix.** The search goes on to the partition's end (`MovedKeySearch`). A node makes one at a time for each partition, and the next serves every session that has asked meanwhile, so a crowd does not multiply the reads.

To end the wait at the growth's barrier was not chosen. A Kafka producer that keeps to the old partitions writes behind that, and its messages are in order today.

**What stays.** A moved key behind an open transaction is waited for. That is the promised order, since nothing tells whether it is older than a message in another partition.

**Test.** `aLargeTransactionHoldsBackNoEarlierMessageAfterPartitionsAreAdded` passes.

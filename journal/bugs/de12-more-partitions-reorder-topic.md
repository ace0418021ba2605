# DE12: Adding partitions reorders a topic

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Returning devices got "lock" before "unlock".

**Cause.** New partitions were read beside the old.

**Fix.** `KeyOrder` holds a moved key's message back until its earlier partitions have been read far enough. Timestamps could not order them, since clients choose those.

**Cost.** While such an earlier partition is down, the later one waits.

**The second fix.** Order was still lost for a key that moved away and back, and a record that another partitioner had placed could pass for one of the later count (TE6, found by a tester, a model).
From level 6 each partition records the offset from which its leader knew a new count (`Milestones`), and a message also waits until its key's earlier partition has been read that far.

**Limits.** Producers that use different counts at the same time have no order between them. Shared subscriptions keep no such order. A node of 0.4.0 that resumes the session drops the field.

**Test.** `MqttDeliveryTest.aTopicKeepsItsOrderWhenPartitionsAreAdded`, `aTopicKeepsItsOrderBesideRecordsThatAnotherPartitionerPlaced` and `aTopicKeepsItsOrderThoughItMovesAwayAndBack`.

# DE12: Adding partitions reorders a topic

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Returning devices got "lock" before "unlock".

**Cause.** New partitions were read beside the old.

**Fix.** `KeyOrder` holds a moved key's message back until its earlier partitions have been read far enough. Timestamps could not order them, since clients choose those.

**Cost.** While such an earlier partition is down, the later one waits.

**What is left.** Nothing records the offsets at which keys moved. So order can still be lost for a key that moves away and back while the session is behind, or if a producer goes on with the old count. A record that another partitioner placed can pass for one of the later count, and so reorder other topics (TE6, found by a tester, a model). To ignore such records would let old partitions wait for each other without end. The fix needs each partition to record where a new count began. Shared subscriptions keep no such order. A node of 0.4.0 that resumes the session drops the field.

**Test.** `MqttDeliveryTest.aTopicKeepsItsOrderWhenPartitionsAreAdded`.

# TQ7: An append doubles a message at QoS 2

**Found by** a tester, a model, once on 0.4.0. The simulator then showed it.

**How it showed.** A recovery gave up two messages of a client, which repeated the second. After the append the stream had that one twice.

**Cause.** Its number followed a lost one, so its node gave it to a new, random producer. The append saw no retry in that.

**Fix.** The new producer is derived from the old one and the refused number, and the append looks for it too.

**Cost.** An append's window holds half as many messages that came singly, so it reads the stream up to twice as often. A renumbered message takes a producer of its own.

**What is left.** In a stream of several partitions from below level 6, the old producer cannot be told from the batch, as in [OP5b](op5b-append-doubles-retry-after-growth.md).

**Test.** `MqttMergeTest.aRepeatAtQos2IsThereOnceAfterTheAppendThoughAnEarlierMessageWasLostToo`. `aRepeatAtQos2IsThereOnceAfterAnAppendToTwoPartitionsAtLevelFive` is expected to fail.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

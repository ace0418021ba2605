# LE20: After a recovery, an older message stays retained

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A topic's newer value came back with the lost disks, but new subscribers got the older one.

**Cause.** Nothing takes back what `__mqtt` has lost.

**Fix.** The leader of a recovered partition of `__mqtt` reads the returned streams, and retains a message there whose topic has an older one.

**Cost.** Each such leader reads each returned stream once.

**Given up.** A topic with no value is left alone, since it may have been cleared after the recovery, and that is remembered for only ten minutes.
To retain the message there anyway was tried, and brought back a value that a client had cleared 12 minutes before (`retainedMessageThatReturnsLateUndoesNoRemoval`). Disks may return at any time, so every cleared topic would have to be kept for good.

**What is left.** A message that its stream never lost is in no returned stream. [TO3](to3-returned-copy-replaces-newer.md) has the design that would reach it.

**Test.** `MqttMergeTest.retainedMessageThatARecoveryGaveUpReturnsWithItsDisks` and `retainedMessageThatReturnsUndoesNoNewerValueOrRemoval`. `topicsFirstRetainedMessage…` is expected to fail.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

**In 0.7.0.** From level 8, a node goes through its set-aside files of `__mqtt` itself (`RetainedSender`), and offers each retained message or removal there to its keeper. The keeper takes one only in place of an earlier offset of the same partition.
Offsets never go back, so that needs no memory and no clock, whenever and however often a disk returns. No user's stream is read, so TO3's forged header has no part in it, and a message that its stream never lost is reached too.
A subscriber that is connected meanwhile is not sent it. The cost is a round trip and a commit for each, in the background. The test is `retainedMessageThatARecoveryGaveUpReturnsWithItsDisks`.

A topic with no retained message is still left alone, for the reason above (`topicsFirstRetainedMessageReturnsWithItsDisks`, expected to fail). So is one that has moved to another partition.

**A topic with no retained message** now gets it back too. The keeper need not remember each cleared topic, but only that this one has not been cleared. It has 1,024 slots for each partition of `__mqtt`, and a slot says when a removal or an expired message of any topic in it was last forgotten (`ForgottenTopics`).
A returning message is taken if it was retained after that. Times are a leader epoch and then the leader's clock, since a recovery takes the clock back but makes the epoch jump.
It costs one small record for each removal that is forgotten. `topicsFirstRetainedMessageReturnsWithItsDisks` passes, and `retainedMessageThatReturnsLateUndoesNoRemoval` fails if the slots are ignored.

**No room.** A user that had used up its share got `NO_ROOM` for a returning message. The file was then tried for ever, and its node could not be removed. A returning message now counts against no user's share, and may use the reserve as an existing entry does. If even that is full it still waits, since to pass over it would lose it.

**What is left.** A topic that shares its slot with one that was forgotten since is left alone. So is one whose message is from another partition, since their offsets say nothing (`retainedMessageReturnsThoughItsTopicHadMovedToAnotherPartition`, expected to fail).

**XA2, a bug of the fix for topics with no message.** Found by a tester, a model. A topic got a message, its stream grew, and it was cleared or got another, all in the part that a recovery gave up.
The first was taken back, since the topic had none, and then kept the later one out, since that was from another partition. So a cleared message was retained again.
A message that is taken back now keeps the time at which it was first retained, in an ignorable field, and gives way to a later one from any partition. The test is `ofTwoLostMessagesInDifferentPartitionsTheLaterStays`.

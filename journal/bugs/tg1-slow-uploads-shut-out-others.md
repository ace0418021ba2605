# TG1: Slow uploads shut out all larger messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** While 20 trucks sent photos over GPRS, no message of 40 KB was taken or delivered.

**Cause.** Since [DE3](de3-slow-uploads-evict-each-other.md) they kept their memory, and could have all of it.

**Fix.** A large message must leave a quarter of its own size free, and the smallest waiter goes first.

MQTT's deliveries have a budget of their own, since they could never get past a line of uploads.

**Cost.** Up to 1/40 of `--memory` more for MQTT, from the same account.

**What is left.** An upload that is about as large as the slow ones waits for its turn, and likewise a download. Three designs were rejected on paper:

- To charge only what has arrived lets half-finished uploads fill the memory, and then none can end.
- To keep a part for fast clients needs their speed beforehand. A slow one that got it could only be closed, which is DE3.
- To leave the packet in the kernel (`SO_RCVLOWAT`) takes the same memory outside every budget.

To spool slow transfers to the disk would work, and is a new feature.

**Test.** `MqttAnswersTest.slowUploadsLeaveRoomForSmallerMessagesInBothDirections` and `slowUploadsHoldUpNoDeliveryOfTheirSize`. `slowUploadsHoldUpNoFastOneOfTheirSize` is expected to fail.

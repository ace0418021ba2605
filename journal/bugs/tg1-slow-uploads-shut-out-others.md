# TG1: Slow uploads shut out all larger messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** While 20 trucks sent photos over GPRS, no message of 40 KB was taken or delivered.

**Cause.** Since [DE3](de3-slow-uploads-evict-each-other.md) they kept their memory, and could have all of it.

**Fix.** A large message must leave a quarter of its own size free, and the smallest waiter goes first.

**Cost.** A message that is about as large as the slow ones still waits for its turn.

**Test.** `MqttAnswersTest.slowUploadsLeaveRoomForSmallerMessagesInBothDirections`.

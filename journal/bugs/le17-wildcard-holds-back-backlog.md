# LE17: One dead partition of `__mqtt` stops clients that repeat a wildcard

**Found by** a tester, a model, on 0.4.0.

**How it showed.** No session that subscribed again got its command.

**Cause.** Nothing was sent until all 16 parts had been searched.

**Fix.** A part that does not answer is left for last. It holds back only a new subscription's messages on its own topics.

**Cost.** A request to that part every second or two for each session, while there is room.

**What is left.** A message that is held back also holds those behind it in its partition.

**Test.** `MqttLostStreamsTest.retainedMessagesThatAreOutOfReachHoldNoOtherMessageBack`.

# TI4: A wrong clock can still expire MQTT messages

**Found by** a tester, a model, after 0.4.0.

**How it showed.** With a clock an hour behind, fresh messages were never sent if that node led a stream with `LogAppendTime`, or had only one peer to compare with.

**Cause.** `LeaderAppender` dates by its own wall clock, and two clocks have no majority.

**Fix.** Leaders date by `MajorityClock`. A node notices its own clock's jump against the monotonic clock and says so in its heartbeats, and such a clock has no say in a tie.
Where the time stays in doubt, messages are dated by the later reading and judged by the earlier.

**Cost.** In such a tie, a message can be delivered after its interval.

**Test.** `MqttDeliveryTest.aWrongClockExpiresNothingThoughOnlyOneOtherNodeIsUp`, and the three tests after it.

# TI4: A wrong clock can still expire MQTT messages

**Found by** a tester, a model, after 0.4.0.

**How it showed.** With a clock an hour behind, fresh messages were never sent if that node led a stream with `LogAppendTime`, or had only one peer to compare with.

**Cause.** `LeaderAppender` dates by its own wall clock, and two clocks have no majority.

**Fix.** None yet.

**Test.** `MqttDeliveryTest.aWrongClockExpiresNothingThoughOnlyOneOtherNodeIsUp`, which is expected to fail.

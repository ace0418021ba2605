# TA1: One wrong clock expired fresh MQTT messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With one node's clock an hour off, messages with an expiry interval were acknowledged and never sent, or were sent long after their end.

**Cause.** One node dated a message by its wall clock, and another judged its age by its own.

**Fix.** Heartbeats carry the time of day, and both steps go by the median of the linked nodes (`MajorityClock`). Time in service was considered: it stands still while a cluster is down, so a command would arrive late, which an interval is there to prevent.

**Cost.** About eight bytes in a heartbeat.

**Given up.** Most clocks jumping ahead together. No fix is possible: machines that were frozen for an hour see just the same, a wall clock that leaps while the monotonic one does not.
There the hour has passed, and a command must not arrive. `aJumpOfMostClocksExpiresNothing` is expected to fail.

**Test.** `MqttDeliveryTest.oneNodesWrongClockChangesNoMessagesExpiry`.

# DE5: A will overtakes its device's last messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A device sent three retained states and died. It stayed retained as online.

**Cause.** The connection left its session while its queue was still being stored.

**Fix.** It leaves once its messages have their outcomes.

**Cost.** The will comes that much later.

**Test.** `MqttPresenceTest.aWillFollowsItsDevicesLastMessages`.

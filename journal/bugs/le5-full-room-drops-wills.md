# LE5: A full room drops accepted wills

**Found by** a tester, a model, on 0.4.0.

**How it showed.** None of 20 retained wills was stored.

**Cause.** A will had to find room again to be retained, and took a refusal for final.

**Fix.** It uses the room that it has had since it was accepted.

**Cost.** None.

**Test.** `MqttPresenceTest.aWillThatWasAcceptedIsRetainedThoughTheRoomHasSinceFilled`.

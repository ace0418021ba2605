# DE11: A full room locks out known sessions

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Retained messages filled the room. 281 of 300 known devices then got `0x97`, and a session at QoS 2 got 2 of its 2,000 messages (ST6).

**Cause.** A will, a position or an unreleased message makes a session grow, and all growth was refused alike.

**Fix.** A lasting session, a retained topic and a shared subscription that exist may grow into a reserve of two fifths of the room. Each user has its share of that.

**Cost.** None: the reserve was already set aside.

**Test.** `MqttAdmissionTest.aFullRoomTurnsAwayOnlyNewcomers` and `aKnownSessionAndAKnownTopicGrowInAFullRoom`.

# TG4: Connections from before the raise have no fence

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** After one pause, 18 of 60 topics retained an older value.

**Cause.** A connection got its fence only with its session.

**Fix.** It asks for one before its first message at level 6.

**Cost.** One round trip.

**Test.** `MqttPresenceTest.connectionsFromBeforeTheRaiseAreFencedToo`.

# OP12: A merge loses MQTT's sessions and retained messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A recovered controller lacked `__mqtt`, one client connected, and the lost nodes returned. Their sessions and retained messages were gone.

**Cause.** The merge renamed the returning topic to `__mqtt.displaced`, which nothing read.

**Fix.** Each leader of `__mqtt` reads its part of a displaced topic once, and adopts the sessions, retained messages and shared subscriptions that it lacks. A session with an impossible name records that.

**Cost.** What is adopted may exceed the room, and its expiry begins again.

**The second fix (OP12b).** A client that came before the adoption was told that it had no session. MQTT then makes it drop its half of the old one, and the two cannot be joined.
So while such a recovery's cleanup is paused, a client that asks to resume an unknown session is closed with no CONNACK.
That costs availability: a cluster that never had MQTT takes only clean starts between a recovery of its controller and `--resume-cleanup`.

**Test.** `MqttMergeTest.sessionsAndRetainedMessagesReturnThoughAClientCameBeforeTheirNodes` and `sessionReturnsThoughItsOwnClientCameBeforeItsNodes`.

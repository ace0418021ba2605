# OP12: A merge loses MQTT's sessions and retained messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A recovered controller lacked `__mqtt`, one client connected, and the lost nodes returned. Their sessions and retained messages were gone.

**Cause.** The merge renamed the returning topic to `__mqtt.displaced`, which nothing read.

**Fix.** Each leader of `__mqtt` reads its part of a displaced topic once, and adopts the sessions, retained messages and shared subscriptions that it lacks. A session with an impossible name records that.

**Cost.** What is adopted may exceed the room, and its expiry begins again.

**What is left.** A client that has begun a new session before the adoption keeps that one. It was told that no session was present, so MQTT has made it drop its half of the old one, and the two cannot be joined (OP12b).
To turn lasting sessions away until cleanup resumes would keep them, but would also shut devices out after each recovery of a cluster that had no MQTT before.

**Test.** `MqttMergeTest.sessionsAndRetainedMessagesReturnThoughAClientCameBeforeTheirNodes`. `sessionReturnsThoughItsOwnClientCameBeforeItsNodes` is expected to fail.

# PU11: A default Mosquitto bridge cannot connect

**Found by** a tester, a model, on 0.4.0.

**How it showed.** It was told "not authorised" for ever.

**Cause.** Its will and its first message are under `$SYS`, which mapped to no stream.

**Fix.** That one topic maps to the stream `mqtt-bridges`. To acknowledge the message and drop it would have made a PUBACK untrue.

**Cost.** One more stream, where a bridge connects.

**Test.** `MqttAdmissionTest.aBridgesNotificationsAreStoredLikeAnyOtherMessages`.

# TI2: `stream restore` repeated messages at QoS 2

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Messages that were under way when their stream was deleted, and were then completed, came again as new.

**Cause.** TF2's fix kept the first unacknowledged offset.

**Fix.** A session with QoS 2 keeps the first unsent one. An exchange that was under way ends as it does for any deleted message.

**Test.** `MqttLostStreamsTest.aRestoreDoesNotRepeatAMessageAtQos2ThatWasUnderWayAtTheDeletion`.

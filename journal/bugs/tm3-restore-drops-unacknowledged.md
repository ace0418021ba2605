# TM3: A subscription at QoS 2 makes a restore drop unacknowledged messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A truck got none of 30 commands at QoS 1 that were under way when their stream was deleted.

**Cause.** A bookmark is one offset, which must either repeat or skip what is under way.

**Fix.** A deleted partition's cursor stays for as long as it has unacknowledged messages at QoS 1.

**Limits.** That holds for 1,024 such messages. An exchange at QoS 2 ends with its stream, since the client may be waiting for its PUBREL, and would count it against its window for ever. `aMessageAtQos2ThatNeverArrivedComesAfterARestore` is expected to fail.

**Test.** `MqttLostStreamsTest.unacknowledgedMessagesComeAfterARestoreThoughAnotherSubscriptionHasQos2`.

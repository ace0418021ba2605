# TM3: A subscription at QoS 2 makes a restore drop unacknowledged messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A truck got none of 30 commands at QoS 1 that were under way when their stream was deleted.

**Cause.** A bookmark is one offset, which must either repeat or skip what is under way.

**Fix.** A deleted partition's cursor stays for as long as it has unacknowledged messages. An exchange at QoS 2 is suspended until no restore can come: a PUBREL would lose the message if the client never had it,
and after a PUBREL a repeat would double it if it had. A suspended exchange counts against the window, since a client that has the message may count it too.

**Cost.** A smaller window meanwhile. A client that passes a message on only at its PUBREL does so late.

**What is left.** If suspended exchanges fill the window and other messages wait, the last is ended. The alternatives are to stop the session's other streams for two days, or to overrun the window, which makes a Mosquitto bridge drop messages ([PU9](pu9-bridge-drops-burst.md)).
`aWholeWindowAtQos2…` is expected to fail. Nothing is suspended in a session with over 1,024 unacknowledged messages.

**Test.** `MqttLostStreamsTest.unacknowledgedMessagesComeAfterARestoreThoughAnotherSubscriptionHasQos2`, `aMessageAtQos2ThatNeverArrivedComesAfterARestore` and the three after it. `MqttOperationsTest` now lets such clients return during a deletion.

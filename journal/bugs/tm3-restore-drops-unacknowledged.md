# TM3: A subscription at QoS 2 makes a restore drop unacknowledged messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A truck got none of 30 commands at QoS 1 that were under way when their stream was deleted.

**Cause.** A bookmark is one offset, which must either repeat or skip what is under way.

**Fix.** A deleted partition's cursor stays for as long as it has unacknowledged messages. An exchange at QoS 2 is suspended until no restore can come: a PUBREL would lose the message if the client never had it,
and after a PUBREL a repeat would double it if it had. A suspended exchange counts against what the client can hold, since a client that has the message may count it too.
That is its Receive Maximum, and not the node's window of 128. A client of MQTT 3.1.1 is taken to hold 20 and is sent 19, so other streams keep a place.

**Cost.** A smaller window meanwhile, and one place less in MQTT 3.1.1. A client that passes a message on only at its PUBREL does so late.

**Given up.** If suspended exchanges fill all that the client can hold and other messages wait, the last is ended. That takes a Receive Maximum of 128 or less, or several broken links.

- To keep the last place from any one stream was built. It saved all 20 of a window of 20, but still lost one with a window of one. It also sent a client with a window of two only one message at a time, with no fault at all, so it was taken out.
- With a window of one, no fix is possible. The node cannot know whether the client holds the message. It must end the exchange, stop the session's other streams for two days, or overrun the window, which the protocol forbids ([PU9](pu9-bridge-drops-burst.md)).

`aWholeWindowAtQos2…` is expected to fail. Nothing is suspended in a session with over 1,024 unacknowledged messages.

**Test.** `MqttLostStreamsTest.unacknowledgedMessagesComeAfterARestoreThoughAnotherSubscriptionHasQos2`, `aMessageAtQos2ThatNeverArrivedComesAfterARestore` and the three after it, and the two `…LosesNoSuspendedDelivery`. `MqttOperationsTest` now lets such clients return during a deletion.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug.

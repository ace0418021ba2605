# UG1: A Mosquitto bridge drops messages after a reconnect

**Found by** a tester, which is a model.

**How it showed.** A link broke while a bridge held 19 messages at QoS 2. The next connection began with 19 new ones from another partition, and the bridge silently dropped 18.

**Cause.** [PU9](pu9-bridge-drops-burst.md)'s fix counted what this connection had sent, and [TM3](tm3-restore-drops-unacknowledged.md)'s added only the leftovers of deleted streams.

**Fix.** Every unfinished exchange at QoS 2 counts, whichever connection began it. While leftovers alone fill what the client can hold, streams bring only repeats.

**Cost.** If those leftovers' partition is down, the session's other streams wait for it.

**UJ1.** A second tester, a model, found that this stalled 4 of 16 sessions for good after partitions were added: a repeat waited for its key's earlier partition, whose next message was new. While only repeats may go, a repeat now waits only for other repeats. `MqttDeliveryTest.aRepeatAtQos2WaitsForNoNewMessageAfterPartitionsAreAdded` shows it.

**Not examined.** A retained message for a SUBSCRIBE does not wait for repeats, since they wait for it. It may exceed a full window by one.

**Test.** The two `MqttLostStreamsTest.whatAnEarlierConnectionLeftAtQos2Counts…`.

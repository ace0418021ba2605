# TW1: A repeated SUBSCRIBE gives up a suspended delivery

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A client with a swallowed window at QoS 2 subscribed again while its stream was deleted, and lacked one message after the restore.

**Cause.** [TM3](tm3-restore-drops-unacknowledged.md)'s fix freed a place whenever a message might be waiting, as during a search for retained ones.

**Fix.** A place is freed only as a message that needs one is sent.

**Cost.** None.

**Test.** `MqttLostStreamsTest.neitherASubscribeNorAMessageAtQos0TakesASuspendedDeliverysPlace`.

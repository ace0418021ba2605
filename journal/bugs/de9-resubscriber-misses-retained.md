# DE9: A device that subscribes again misses the retained message

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Its setting had changed, and left the stream, while it was away.

**Cause.** A retained message ahead of the cursor was trusted to come from the stream.

**Fix.** It stays owed until the cursor brings it, and is fetched again if the cursor passes without it.

**Cost.** A session remembers up to 256 such topics. A repeated subscription then waits for them.

**What is left.** Beyond 256, a new subscription trusts the stream for messages that are newer than itself.

**Test.** `MqttDeliveryTest.subscribingAgainBringsRetainedMessagesThatTheirStreamHasLost`.

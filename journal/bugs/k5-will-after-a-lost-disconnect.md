# K5: A will is published after a DISCONNECT that a fault has lost

**Found by** reading. It is open, and no fix is possible.

**How it shows.** A node reads a DISCONNECT, and loses power 50 µs later. The will is published.

**Cause.** MQTT has no answer to a DISCONNECT, so a client cannot wait until it is saved. In one history the node had read it, and in the other the client died with the node. The other nodes and the node's disk are the same in both, and the second owes the will.

**Test.** `MqttRetainedAndWillsTest.aDisconnectCancelsTheWillThoughItsNodeThenLosesPower` is expected to fail.

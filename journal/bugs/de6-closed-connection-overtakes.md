# DE6: A closed connection's messages follow the next one's

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With no fault, an acknowledged retained value was replaced by an older one.

**Cause.** The next connection got the session while the last one still stored its queue.

**Fix.** It gets the session once the last has left. A displaced connection has 2 s for its queue, and is then [fenced](j16-paused-node-retains-old-value.md).

**Cost.** A takeover waits up to 3 s for a busy connection, and 250 ms for a dead node.

**Test.** `MqttPresenceTest.aConnectionsLastMessagesComeBeforeTheNextOnesFirst`.

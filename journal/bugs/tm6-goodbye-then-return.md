# TM6: A client that says DISCONNECT and returns at once has its will published

**Found by** a tester, a model.

**How it showed.** Five devices of five were retained as dead, and most of their last messages at QoS 0 were dropped.

**Cause.** The DISCONNECT waited behind a PUBLISH. The takeover discarded all that was buffered.

**Fix.** A connection that ends looks through what it has read for a DISCONNECT. From level 6, a displaced connection first takes its packets for up to a second. Below that no fence would keep them before the newcomer's messages, so they are still dropped, unacknowledged.

**Cost.** Taking a session from a connection with a backlog takes up to a second longer. A DISCONNECT that the node has not read from its socket by then does not count.

**Test.** `MqttPresenceTest.aGoodbyeBehindABurstCountsThoughItsClientIsBackAtOnce` and `aGoodbyeCancelsTheWillThoughTheMessagesBeforeItCannotBeStored`. Both fail without the fix.

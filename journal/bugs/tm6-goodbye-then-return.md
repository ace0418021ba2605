# TM6: A client that says DISCONNECT and returns at once has its will published

**Found by** a tester, a model.

**How it showed.** Five devices of five were retained as dead, and most of their last messages at QoS 0 were dropped.

**Cause.** The DISCONNECT waited behind a PUBLISH. The takeover discarded all that was buffered.

**Fix.** A connection that ends looks through what it has read for a DISCONNECT. A displaced connection first reads on for up to a second. Below level 6 no fence would keep its messages before the newcomer's, so those are dropped, unacknowledged. At first it did not read on there, and a second tester, a model, got the will again with a burst of 30 KB (TO5).

**Cost.** Taking a session from a connection with a backlog takes up to a second longer. A DISCONNECT that the node has not read from its socket by then does not count.

**Test.** `MqttPresenceTest.aGoodbyeBehindABurstCountsThoughItsClientIsBackAtOnce` and `aGoodbyeCancelsTheWillThoughTheMessagesBeforeItCannotBeStored`. `atLevel5AGoodbyeCountsThoughItIsReadOnlyAfterItsClientIsBack` has TO5. All fail without the fix.

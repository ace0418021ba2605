# DE2, GU13: A crowd that asks for a large retained message kills a node

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 400 clients subscribed to a retained message of 900 KB, and a node ran out of heap.

**Cause.** Each fetched a copy, and reserved nothing.

**Fix.** A page's memory is reserved first, in a quarter of `mqtt_inboxes`. The request names its room, and the keeper says how much the next message needs. A page that its client does not take is dropped at the next tick.

**Cost.** A retained message over 2 KiB takes a second request. A crowd takes turns.

**What is left.** A keeper of 0.4.0 sends a whole page, which the asker drops if it has too little room. A keeper's replies are bounded only by its askers' rooms, on all nodes together.

**Test.** `MqttSubscriberMemoryTest.aCrowdThatAsksForOneLargeRetainedMessageGetsItInTurn`.

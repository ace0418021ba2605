# SG7: Rooms that were full at once did not fit in the heap

**Found by** a model that added up the rooms, after [SG6](sg6-burst-ends-full-node.md). It was not shown on a real node.

**Cause.** Replicas and producers gave way to the rooms of groups, transactions, queues, MQTT and tokens, but those gave way to nothing. With their reserves they are 232 MiB by default, and all state has 228.

**Fix.** They draw on [one account](../one-account-for-state.md).

**Tests.** `MemorySharesTest.allRoomsFitInTheHeapAtOnce` added constants, which no shared account could satisfy. It now fills every room through the account, before and after replicas and producers, and checks the same sum. `SharedHeapTest` runs groups on three nodes.

**Cost.** A node keeps heap for the state that it follows, and not only for what it leads, so beside full rooms it takes fewer replicas and producers. With empty rooms that is 17 MiB by default, with [the reserve for transactions](sg11-other-state-stops-transactions.md).
Nodes that share an internal partition exchange a small message every 2 s, and when it changes. It takes wire version 8.

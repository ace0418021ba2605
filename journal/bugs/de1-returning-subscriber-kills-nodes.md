# DE1: One returning subscriber kills the nodes

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A session with 250 wildcards came back after 2,000 streams had been created, and two nodes ran out of heap.

**Cause.** Only the first filter was weighed against the new partitions.

**Fix.** A review weighs all filters and partitions before it opens a tap.

**Cost.** None.

**What is left.** A session that has outgrown the limit is refused until streams go, nodes get more memory, or it starts clean.

**Test.** `MqttSubscriberMemoryTest.aSessionWhoseFiltersHaveComeToCoverTooMuchIsRefused`.

**Since then** the weighing had grown to four searches of the topic rules for each filter and stream. On starved cores the tester's script held a shard for 8 s, and the node closed its other clients.
It now searches once for each filter, and makes a seventh of the garbage. `weighingAReturningSessionSearchesNoRulesForEachFilterAndStream`.

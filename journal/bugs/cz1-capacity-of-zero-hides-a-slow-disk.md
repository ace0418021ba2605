# CZ1: With `--capacity 0`, a mildly slow disk kept its partitions

**Found by** a model that tested who leads, before the change was released. On three real nodes with `--capacity 0` and ten publishes a second, a node whose fsyncs took 150 ms still led after 20 s. With the default capacity it handed off in 1.3 s.

**Cause.** A node is loaded when it leads over half of its capacity, and a loaded node leaves only for fsyncs of 200 ms or more. A capacity of 0 keeps a node out of balancing, but was compared like any other, so one publish made the node loaded. No peer of such a node could stand by either.

**Fix.** A node that states no capacity is never loaded (`LoadSurvey`).

**Test.** `NeededNodeTest.nodeThatIsKeptOutOfBalancingIsNotTakenForLoaded`.

**Cost.** Such a node leaves for a mildly slow disk however much it leads, unless it is needed, and its load ends no peer's stand-by.

# SR10: A spare that has grown keeps its node's disk full

**Found by** a model, by reading, and then in the simulator.

**How it showed.** A disk stayed slow, and its spare grew until the spare's node was full. With no other free node, that node stayed full for as long as the first was slow, and so was lost to all its own partitions.

**Cause.** A bad spare for which there is no other was kept, in case it recovered first. And its leader saw two bad replicas, and had no reason to swap them.

**Fix.** No spare is wanted on a full node. Its leader ranks it below a slow replica, which so takes its vote back, and the spare is deleted.

**Test.** `SpareTest.spareThatFillsItsDiskGivesItsVoteAndItsRoomBack`.

**Cost.** The node is still full for some seconds. It then gets new spares, which start empty, so that can repeat.

**Left.** A dead or frozen replica cannot take its vote back. The spare then stays until another node takes one, or that replica is rebuilt or drained.

**Test of what is left.** The covered replica is dead. `SpareTest.spareThatFillsItsDiskGivesItsRoomBackThoughItsReplicaIsDead` is expected to fail.

# N6: A dead node's replica is not rebuilt while its new node's disk is frozen (open)

**How it showed.** In the simulator, with five nodes. A dead node's replica was given to a node whose disk then froze. Two minutes later the partition still had only two live voters, though the fifth node was well.

**Cause.** `Rebalance` and `PinnedRepair` move a partition only if one of the nodes that it is *going to* is out of service. A node with a frozen disk is in service.

**Fix.** Not yet tried. A new slot on a node that does not keep up could count as out of service for that move. It needs a patience, or a disk that is slow only under the copy would send the replica from node to node.

**Test.** `MoveTest.repairGoesToAnotherNodeIfItsNewcomersDiskFreezes` is expected to fail.

**Cost.** None so far. Publishes go on, with no replica to spare.

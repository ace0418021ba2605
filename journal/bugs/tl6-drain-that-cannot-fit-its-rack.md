# TL6: A drain that cannot fit its rack is accepted

**Found by** a model that tested 0.6.0.

**How it showed.** Six nodes in three racks used 57% of their room for replicas. A drain filled the one rack mate, and stood still for good. Every new stream was then refused, and the status was healthy.

**Cause.** `Capacity.canDoWithout` added up the room of all nodes, but a substitute never goes to a rack that has a replica already.

**Fix.** A rack's room counts only for as many replicas as the best spread puts in one rack. Such a drain is refused, as the guide says.

**Test.** `SpareRackTest.drainIsRefusedIfTheRackMateLacksRoom`.

**Cost.** None.

## A rebuild fills its rack mate, and new streams are refused

**Cause.** A dead node's rebuild cannot be refused, and fills the rack in the same way. A new partition then found no active node there.

**Fix.** The dead node is a new partition's last resort, so long as a majority of its replicas are up. It is then like the replicas that did not fit: it has two live copies in two racks, and gets its third when that node returns or the rack gets room.

The replicas that do not fit still wait, and the status says so. In another rack they would give that rack a majority, which would acknowledge alone, and messages would be [lost with it](ld1-one-rack-acknowledges-alone.md). Two live replicas in two racks lose nothing with either.
To stop the rebuild short of the full node would only put off the refusal, at the price of more partitions with two copies.

**Test.** `SpareRackTest.streamsAreMadeThoughADeadNodesReplicasHaveFilledItsRackMate`.

**Cost.** Such a stream begins with no slack.

**Test of what is left.** Only other racks have room. `SpareRackTest.deadNodesReplicasAreRebuiltThoughOnlyOtherRacksHaveRoom` is expected to fail.

# TL6: A drain that cannot fit its rack is accepted

**Found by** a model that tested 0.6.0.

**How it showed.** Six nodes in three racks used 57% of their room for replicas. A drain filled the one rack mate, and stood still for good. Every new stream was then refused, and the status was healthy.

**Cause.** `Capacity.canDoWithout` added up the room of all nodes, but a substitute never goes to a rack that has a replica already.

**Fix.** A rack's room counts only for as many replicas as the best spread puts in one rack. Such a drain is refused, as the guide says.

**Test.** `SpareRackTest.drainIsRefusedIfTheRackMateLacksRoom`.

**Cost.** None.

**Left.** The rebuild of a dead node is not asked, and can fill its rack mate in the same way. New streams are then refused until a node is added to that rack.

# CO4: With a node down, new producers were refused though the room was mostly free

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With one node of five down, a partition took 44,739 new producers and then none. The fullest room was 17% used.

**Cause.** Each leader could use only an equal part of the absent node's room. The parts of other leaders stayed unused.

**Fix.** A leader whose part runs low borrows from its peers that have lost the same node (`AbsentRooms`, wire version 6). A loan is for one user or stream, and counts against its share at the lender, so the bounds stay as they were. A first version lent to the leader as a whole, and one user then took everything through leaders that had no link to each other.

**Cost.** Up to five small messages a second to each peer, for each user or stream that is near the end of its share.

**What is left.** A leader borrows only from nodes that it has links to.

**Test.** `ProducerRoomTest.oneLeaderMayUseTheRoomOfAnAbsentNodeThatOthersLeaveUnused`.

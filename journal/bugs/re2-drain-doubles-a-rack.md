# RE2: A drain beside a slow disk puts two replicas in one rack

**Found by** a model that tested 0.6.0.

**How it showed.** A sound node was drained while its only rack mate had a slow disk. After a minute its replicas went to the other racks. One of those then acknowledged 1,231 messages alone, and they were lost with it.

**Cause.** `StalledRepairs` preferred a substitute that shares no rack, but took any. That suits a dead replica, and it took a drain for one.

**Fix.** A substitute may add a pair in one rack only if the partition has a replica on a node that is out of service and down.

**Test.** `SpareRackTest.drainToASlowRackMateDoublesNoOtherRack`.

**Cost.** Such a drain goes [to the slow disk](dr9-drain-to-a-slow-node.md), at its pace.

# A device that had just connected was taken for gone

**Found by** a tester, a model, with `bin/chaos --workloads mqtt` on five nodes.

**How it showed.** One connection of about 4,000 got `0x8E`, a takeover, 6 ms after its CONNACK. No other connection had asked for the session, and common clients do not return after that code.
A second run met it on nodes of 0.5.0, 10.06 s after that node's last grant. The first came 10 s after leaders had moved, and a new leader starts every lease again.
In the simulator, a device with a will had it published while it was connected. That takes no fault.

**Cause.** A node renews its lease at a partition of `__mqtt` only while it has clients there, and the keeper forgets the node 10 s after its last renewal. A grant did not count as word from the node.
If the old lease ran out between a grant and the first renewal, which follows the grant's commit, the keeper dismissed the new connection. So it struck small fleets, and more often on slow disks.

**Fix.** A grant starts the lease again, unless a renewal is waiting for its answer. That renewal is recent, and its answer is timed from the same instant.

**Test.** `MqttSessionTest.aDeviceThatReturnsAsItsNodesLastLeaseRunsOutIsNotTakenForGone`. Without the fix, 2 of its 16 connections have their wills published.

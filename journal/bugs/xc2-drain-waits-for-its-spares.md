# XC2: A drain never ends while its node has spares for a slow one

**Found by** a tester, a model, who tried the fix of [DR9](dr9-drain-to-a-slow-node.md) on real nodes.

**How it showed.** One of four nodes took 300 ms a sync, and another was drained. Its own replicas moved to the slow node. But it also had the slow node's spares, and those stayed for as long as that disk was slow.

**Cause.** An unwanted spare keeps its vote until a better member can take it. No other node was free for a spare, and a slow replica ranks lower.

**Fix.** Such a spare leaves as a drained replica does, if no other spare is wanted and every replica that stays keeps pace (`Lineup.isSpareThatMayBeDrained`).

**Test.** `SparesAndMovesTest.drainedSpareGivesItsVoteBackToASlowReplicaThatKeepsPace`.

**Cost.** As for DR9: those partitions have no slack until the disk recovers. The drain still waits beside a replica that is dead, frozen or 10 s behind.

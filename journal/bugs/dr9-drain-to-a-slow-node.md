# DR9: A drain waits while its only target is slow

**Found by** a model.

**How it showed.** One of four nodes was drained while the only node that could take its replicas had 2 s syncs. Nothing moved.

**Cause.** No plan moves a replica to a slow node. And a leader gives a vote only to a learner that has caught up, which a slow disk under load never has.

**Fix.** If every other active node has a replica already, or is in a worse rack, the drain goes to the slow node (`SlowDrains`). Its leader applies the same rule, `RackRule.isOnlyPlace`, so the two need no new message.
The learner gets the vote once it fsyncs each commit within about 10 s (`Progress.keepsPace`), and while the voters that stay are a majority that has caught up.

The first idea was the rule by which a slow replica takes its vote back from a spare: that it has the last change of members. But a long copy can reach that hours behind, and those hours would be left on two disks.

**Test.** `SparesAndMovesTest.nodeIsDrainedThoughItsOnlyTargetIsSlow` and `drainWaitsForAnOnlyTargetThatIsFarBehind`.

**Cost.** Those partitions have no slack until the disk recovers, as they would have none if it had turned slow just after the drain. A drain still waits for a frozen target, and while it has several targets that are all slow.

**Test of what is left.** Both targets take 2 s a sync. `SparesAndMovesTest.nodeIsDrainedThoughBothItsTargetsAreSlow` is expected to fail.

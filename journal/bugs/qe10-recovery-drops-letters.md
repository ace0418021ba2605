# QE10: After a recovery of the controller, dead jobs got no letter

A model found it, testing 0.6.0 on real processes.

**Seen.** The recovery undid the naming of the dead-letter stream. A rejected job was then given up at once, though cleanup was paused.

**Cause.** "No dead-letter stream" was taken from confirmed metadata, which a recovery can set back.

**Fix.** While cleanup is paused, such jobs wait. The status says to name the stream again, or to resume cleanup.

**Test.** `DeadLettersTest.afterARecoveryOfTheControllerNoJobDiesByAnOldSetting`. **Cost:** a group that never had letters waits too, and its dying jobs use up its locks.

## The delivery limit and the copy flag

The rule is now simpler: while cleanup is paused, no job is given up, whatever its group's settings. A job that has had its deliveries, and has no letter yet, gets more if the limit is raised.
So settings that are given again before the resumption hold for all jobs. **Test:** `aLimitAndACopyFlagThatAreSetAgainDuringThePauseHoldForTheJobsThatHaveDied`. **Cost:** all letters wait until cleanup is resumed.

**Still left: the start.** A node cannot tell a group whose `earliest` was lost from one that never had it. To begin at the earliest would run old jobs for the second. To wait for the resumption would skip, for the second, all jobs until then.
Nothing is deleted meanwhile, so a reset of the offsets mends it. `ShareApisTest.aGroupSkipsNoJobThoughARecoveryHasLostItsStart` shows it.

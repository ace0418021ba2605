# QE10: After a recovery of the controller, dead jobs got no letter

A model found it, testing 0.6.0 on real processes.

**Seen.** The recovery undid the naming of the dead-letter stream. A rejected job was then given up at once, though cleanup was paused.

**Cause.** "No dead-letter stream" was taken from confirmed metadata, which a recovery can set back.

**Fix.** While cleanup is paused, such jobs wait. The status says to name the stream again, or to resume cleanup.

**Test.** `DeadLettersTest.afterARecoveryOfTheControllerNoJobDiesByAnOldSetting`. **Cost:** a group that never had letters waits too, and its dying jobs use up its locks.
**Left:** a lost `share.auto.offset.reset`, delivery limit or copy flag still takes effect during the pause.

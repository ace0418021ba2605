# LE6: A new leader hides a stale backup

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The status became healthy at a change of leader, though uploads still failed.

**Cause.** The ages of a compacted stream's backlog, and of the last cut, began again with each leader.

**Fix.** A new leader dates them by the bucket's last point or cut.

**Cost.** None that was seen.

**What is left.** A bucket that hangs tells a new leader nothing. `HealthyBackupRunTest` found that, so a check that hangs for 15 s now degrades the status. Until then it can be healthy.

**Test.** `SoundBackupTest.aNewLeaderDoesNotHideAStaleBackup`.

# LE6: A new leader hides a stale backup

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The status became healthy at a change of leader, though uploads still failed.

**Cause.** The ages of a compacted stream's backlog, and of the last cut, began again with each leader.

**Fix.** A new leader dates them by the bucket's last point or cut. If the bucket has answered nothing for 5 s, it cannot, and counts its backlog as overdue. A check that hangs for 15 s also degrades the status.

**Cost.** With a bucket that takes over 5 s for each request, the status can be degraded just after an election.

**Test.** `SoundBackupTest.aNewLeaderDoesNotHideAStaleBackup` and `aNewLeaderKnowsHowOldTheLastPointIsThoughTheBucketHangs`.

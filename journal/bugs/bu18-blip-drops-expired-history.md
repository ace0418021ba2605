# BU18: A restored cluster gives up its expired history

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After the old bucket had failed for 100 s, a cut retention could no longer be undone.

**Cause.** Thirty failures of any kind counted as a deletion.

**Fix.** Objects are given up only if the old bucket answers, is mounted, and lacks them.

**Cost.** If the old URL is emptied too soon, the status stays degraded until any object is put there.

**Test.** `SoundBackupTest.anOldBucketThatFailsForLongDoesNotCostTheExpiredHistory`.

# TZ3: A cluster that had given up its archive never finished a revocation

**Found by** a model, testing the fix of TU6. It was in no release.

**How it showed.** With `--archive` taken off every node, each change of a user was pending for good.

**Cause.** The metadata never forgets that there was an archive.

**Fix.** An archive counts only while some node may be using it. A node says that it is not, 30 s after its start.

**Test.** `SoundBackupTest.aClusterThatHasGivenUpItsArchiveDoesNotWaitForIt`

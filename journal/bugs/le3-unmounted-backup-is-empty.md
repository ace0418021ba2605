# LE3: A backup that is unmounted is restored as empty

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With the folder away for 3 s, a restore succeeded with over 190 of 200 partitions empty.

**Cause.** A missing folder lists as empty.

**Fix.** An empty listing counts only if it is repeated, with the backup's metadata in sight after each.

**Cost.** A few more listings for each empty partition.

**Test.** `SoundBackupTest.aRestoreWaitsWhileItsBackupIsUnmounted`.

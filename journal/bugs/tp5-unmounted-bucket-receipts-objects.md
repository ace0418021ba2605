# TP5: Given-up objects are passed over while the bucket is unmounted

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Messages that a recovery had given up never came back, after their folder had been empty for 5 s.

**Cause.** An object that was not listed counted as deleted, and as gone through.

**Fix.** It counts as deleted only if the marker is there before and after the listing.

**Test.** `RecoveredBackupTest.aGivenUpObjectIsNotPassedOverWhileTheBucketIsUnmounted`.

# BU9: The status is healthy while the backup is 90 s behind

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With a slow bucket, a message that was 70 s old was lost.

**Cause.** The status allowed two intervals.

**Fix.** It allows 60 s.

**Cost.** None that was seen.

**Test.** `SoundBackupTest.aBackupThatIsOverAMinuteBehindIsReported`.

# BU6: A restart makes a mistaken retention final

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After a restart under a very short retention, no partition got its history back.

**Cause.** Messages expired unuploaded until the first check of the bucket.

**Fix.** Expiry waits two intervals for an upload, whether or not the bucket has been checked.

**Cost.** With a failing bucket, expiry is up to 90 s late.

**Test.** `SoundBackupTest.noMessageExpiresUnuploadedWhileRestartedNodesCheckTheBucket`.

# TC4: A restore loses a fresh append

**Found by** a tester, a model, after 0.4.0.

**How it showed.** After `recover --append`, a restore had the messages in neither stream.

**Cause.** The returned stream's deletion reached the bucket before the appended messages did.

**Fix.** The returned stream is deleted only once its origin's backup has them.

**Cost.** With an archive, an append takes up to a minute longer, and waits while the bucket fails.

**Test.** `RecoveredBackupTest.aRestoreJustAfterAnAppendHasTheReturnedMessages`.

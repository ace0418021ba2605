# TC8: What a returned stream loses does not return again

**Found by** a tester, a model, after 0.4.0.

**How it showed.** After a recovery of a returned stream, its lost messages did not come back from the bucket.

**Cause.** Its backup is made of copies: see [TC1](tc1-recovery-deletes-copies.md).

**Fix.** The same.

**Cost.** None that was seen.

**What is left.** What it loses before its first upload returns only if its origin is recovered too. The origin's objects keep those messages.

**Test.** `RecoveredBackupTest.whatAReturnedStreamLosesInARecoveryReturnsAgain`.

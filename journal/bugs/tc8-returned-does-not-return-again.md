# TC8: What a returned stream loses does not return again

**Found by** a tester, a model, after 0.4.0.

**How it showed.** After a recovery of a returned stream, its lost messages did not come back from the bucket.

**Cause.** Its backup was made of copies: see [TC1](tc1-recovery-deletes-copies.md). And an object of its origin that had a receipt was forgotten until the origin's next recovery.

**Fix.** Copies are returned too. Given-up objects stay listed with their receipts, so the rule for set-aside files decides when they are due again.

**Cost.** A node remembers the name of each given-up object of the partitions that it has led.

**Test.** `RecoveredBackupTest.whatAReturnedStreamLosesInARecoveryReturnsAgain` and `whatAReturnedStreamLosesBeforeItsUploadReturnsFromItsOriginsObjects`.

# TN6: An append is repeated after a restore

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The site was lost just after an append. The restored cluster had the returned stream again, and a second append doubled the messages that had no producer ID.

**Cause.** The origin's backup can be newer than the metadata's, so no ledger can say what had been appended.

**Fix.** An append to a restored stream leaves out the batches that the stream has got since the recovery before, byte for byte.

**Cost.** Such an append reads its origin from that recovery on.

**What is left.** Only the first window is compared so, since two equal batches must not both be left out for one copy. Messages with no producer ID can still be doubled behind 50,000 that have one, if the second append is interrupted, or after two restores.

**Test.** `RecoveredBackupTest.anAppendThatIsOrderedAgainAfterARestoreAddsNothingTwice`. `anAppendThatIsOrderedAgainAfterTwoRestoresAddsNothingTwice` is expected to fail.

# TN6: An append is repeated after a restore

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The site was lost just after an append. The restored cluster had the returned stream again, and a second append doubled the messages that had no producer ID.

**Cause.** The origin's backup can be newer than the metadata's, so no ledger can say what had been appended.

**Fix.** None. One attempt had an append leave out the batches that a restored stream had got since its recovery, byte for byte. A tester, a model, showed that this loses a returned message which only equals a later one (TP4), so it was undone.
To restore the ledgers too would cover only appends that the metadata's backup had seen, and has not been tried.

**Test.** `RecoveredBackupTest.anAppendThatIsOrderedAgainAfterARestoreAddsNothingTwice`, a known bug.

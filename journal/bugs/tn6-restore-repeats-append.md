# TN6: An append is repeated after a restore

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The site was lost just after an append. The restored cluster had the returned stream again, and a second append doubled the messages that had no producer ID.

**Cause.** The origin's backup can be newer than the metadata's, so no ledger can say what had been appended.

**Fix.** From level 6, each step of an append leaves a mark in the origin's own state (`AppendMark`), which a backup has if and only if it has got that far. An append with no ledger goes on from the mark.
An earlier attempt left out the batches that the stream had got since its recovery, byte for byte. A tester, a model, showed that this loses a returned message which only equals a later one (TP4), so it was undone.

**What is left.** A restore point that falls between a chunk and its mark doubles that chunk. To compare its bytes would bring TP4 back. Level 5 has no place for the mark.

**Cost.** One more entry for each chunk. A message that was left out because another partition had its retry is not looked at again, even if the restore lost that retry.

**Test.** `RecoveredBackupTest.anAppendThatIsOrderedAgainAfterARestoreAddsNothingTwice`, and `anAppendThatIsOrderedAgainAddsNothingTwiceAtLevelFive`, a known bug.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

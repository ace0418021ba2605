# TF1: While cleanup is paused, a deletion holds a transaction and the backup

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A stream was deleted under a transaction. No cut was made again, and the transactional ID was locked out.

**Cause.** During the pause every older partition that the metadata lacked counted as one that may return, so its marker stayed owed.

**Fix.** A deletion during the pause leaves a value for each partition, which makes it gone. An abort waits for no absent partition, since one that returns asks.

**What is left.** A commit in a stream that the recovery lacks stays owed until that returns or cleanup resumes. Otherwise it would be torn (LE11). Its producer goes on [after 20 s](tt4-spring-doubles-after-outage.md).
Its successor and the cuts wait, as they do for any partition that is down. A successor that went on could read its state without that commit when the stream returns, and a cut would hold part of the transaction.

**Test.** `TransactionsTest.aStreamThatIsDeletedWhileCleanupIsPausedIsOwedNoMarker`. `aCommitInAStreamThatARecoveryLacksHoldsUpNoSuccessor` is expected to fail.

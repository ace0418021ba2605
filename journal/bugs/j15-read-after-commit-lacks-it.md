# J15: A read after an acknowledged commit lacks it

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 20 and 50 of 60 reads lacked a commit that had just been acknowledged.

**Cause.** EndTxn was answered once the decision was saved, and the markers followed.

**Fix.** A commit is answered once its markers are saved. After a second without them it gets `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.

**Cost.** A committed transaction takes four rounds instead of three. A commit also waits for a backup's cut, and for a participant that is down.

**Given up** for longer outages. After 20 s the commit is acknowledged without them, since a longer wait made Spring double messages ([TT4](tt4-spring-doubles-after-outage.md)). That participant's readers lack it until its marker comes.
To make them wait instead breaks another promise. A participant that is cut off sees the same whether its coordinator has died or has acknowledged the commit, and in the first case it must serve its readers.
`TransactionsTest.aParticipantThatIsCutOffForLongShowsNoReaderLessThanWasAcknowledged` is expected to fail.

**Test.** `TransactionsTest.aReadThatBeginsAfterACommitsAcknowledgmentHasIt` and `aCommitIsAcknowledgedOnlyOnceAParticipantThatWasDownHasItsMarker`.

**In 0.6.0.** Fixed. The argument above was wrong in one step: the participant must serve its messages, but need not say where it ends. A commit is acknowledged without a marker only 20 s after its decision. So a reader has a lease of 15 s on "undecided", from the transaction's first batch and from each inquiry that `OrphanSweeper` already made (`OpenLeases`). Without a lease it gives no stable end.
A new leader has no lease, and inquires at once. Inquiries about a long transaction come every 8 s, and not 16. A plain publish pays two comparisons.
A follower has only the lease from the first batch. It counts that from its last confirmed read before it applied the batch, since it may have been far behind (`aFollowerThatHasJustCaughtUpGivesNoStableOffsetForALongTransaction`).

# J15: A read after an acknowledged commit lacks it

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 20 and 50 of 60 reads lacked a commit that had just been acknowledged.

**Cause.** EndTxn was answered once the decision was saved, and the markers followed.

**Fix.** A commit is answered once its markers are saved. After a second without them it gets `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.

**Cost.** A committed transaction takes four rounds instead of three. A commit also waits for a backup's cut, and for a participant that is down.

**Test.** `TransactionsTest.aReadThatBeginsAfterACommitsAcknowledgmentHasIt` and `aCommitIsAcknowledgedOnlyOnceAParticipantThatWasDownHasItsMarker`.

# LE10, LE11: A merge tears a committed transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A debit was committed and its credit aborted, with every disk back.

**Cause.** A displaced `__transaction_state` had no coordinators. A marker also skipped a partition that could yet return.

**Fix.** Displaced topics keep their coordinators, and a transaction is an orphan only if every topic says so, and none may yet return. A marker is owed until its partition is gone.

**Cost.** A marker for an older stream that is deleted while cleanup is paused stays owed until cleanup resumes. If the recovery lacks the coordinators' topic, an orphan holds its readers back until then too.

**Test.** `TransactionsTest.aCommitStaysWholeThoughARecoveryLackedItsCoordinatorAndAnotherWasMade` and `aSurvivingPartitionAbortsNothingWhileItsCoordinatorsTopicMayReturn`.

# BU22: A recovery just after `stream restore` loses the last messages

**Found by** a model, by reading. The simulator showed it.

**How it showed.** A stream was deleted and restored, and lost its majority before its next restore point. The messages that its replicas had uploaded at the deletion did not come back. A transaction that had committed meanwhile was aborted.

**Cause.** Only the leaders' points were searched for given-up copies. And a recovery forgets the seed's term, by which a partition knew to look for commits in the bucket.

**Fix.** The final points of earlier histories are searched too. A partition with more than one cut also looks for a commit before it aborts a transaction from before the last.

**Cost.** After a partition's second recovery, such an abort waits while the bucket fails.

**Test.** `RecoveredBackupTest.whatOnlyAFinalPointNamesComesBackIfARecoveryFollowsTheRestore` and `TransactionsTest.aCommitThatOnlyTheBucketKnowsOfSurvivesARecovery`.

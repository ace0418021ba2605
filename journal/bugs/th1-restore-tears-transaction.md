# TH1: `stream restore` tears a transaction

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One of a transaction's two streams was deleted and restored. The commit was acknowledged, and only the other had its message.

**Cause.** The seed aborted every open transaction, though its coordinator lived on. And a coordinator forgot a commit whose partition was gone.

**Fix.** From level 6, open transactions stay open in a restored stream. A commit's marker for a deleted partition goes to the bucket, as an empty object. The restored partition looks for that before it aborts a transaction that its coordinator no longer knows.

That marker was at first given up once the bucket had failed for 90 s. It now stays owed for two periods of grace, which is as long as a deleted stream is kept.
A deleted partition has no readers, so after 20 s its marker holds up neither the producer nor a successor.

**Cost.** While the marker is owed, no cut is made.

**Given up** below level 6. There a node of 0.4.0 aborts a seed's open transactions, and replicas must not differ, so no newer node may keep them open.
At any level, the transaction is torn where [its messages were given up](th5-final-point-lacks-saved.md).
`aCommitReachesADeletedStreamAtLevelFive` is expected to fail.

**Test.** `TransactionsTest.aTransactionThatIsOpenWhileItsStreamIsDeletedAndRestoredCommitsThere` and `aTransactionThatCommitsWhileItsStreamIsDeletedIsThereAfterTheRestore`.
For a failing bucket, `aCommitReachesADeletedStreamThoughTheBucketFailsForLong` and `aCommitThatWaitsForTheBucketHoldsUpNoSuccessorAndSurvivesRestarts`.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug.

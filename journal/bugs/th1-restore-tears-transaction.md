# TH1: `stream restore` tears a transaction

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One of a transaction's two streams was deleted and restored. The commit was acknowledged, and only the other had its message.

**Cause.** The seed aborted every open transaction, though its coordinator lived on. And a coordinator forgot a commit whose partition was gone.

**Fix.** From level 6, open transactions stay open in a restored stream. A commit's marker for a deleted partition goes to the bucket, as an empty object. The restored partition looks for that before it aborts a transaction that its coordinator no longer knows.

**Cost.** If the bucket fails, such a marker stays owed for up to 90 s. It is then given up, like the stream's last messages.

**What is left.** Both cases stay. Below level 6, a node of 0.4.0 aborts a seed's open transactions, and replicas must not differ.
To keep the marker owed for longer was not tried. Its producer would wait for the bucket, and the transaction would still be torn wherever [its messages were given up](th5-final-point-lacks-saved.md).
`aCommitReachesADeletedStreamThoughTheBucketFailsForLong` is expected to fail.

**Test.** `TransactionsTest.aTransactionThatIsOpenWhileItsStreamIsDeletedAndRestoredCommitsThere` and `aTransactionThatCommitsWhileItsStreamIsDeletedIsThereAfterTheRestore`.

# TH1: `stream restore` tears a transaction

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One of a transaction's two streams was deleted and restored. The commit was acknowledged, and only the other had its message.

**Cause.** The seed aborted every open transaction, though its coordinator lived on.

**Fix.** From level 6, open transactions stay open in a restored stream.

**Cost.** None that was seen.

**What is left.** A transaction that commits while the stream is deleted is aborted there after the restore, since its coordinator has forgotten it. To owe the marker for a day would hold up its producer and every cut.

**Test.** `TransactionsTest.aTransactionThatIsOpenWhileItsStreamIsDeletedAndRestoredCommitsThere`. `aTransactionThatCommitsWhileItsStreamIsDeletedIsThereAfterTheRestore` is expected to fail.

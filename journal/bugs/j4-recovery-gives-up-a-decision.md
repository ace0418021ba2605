# J4: A recovery that gives up a commit's decision leaves part of the transaction

**Found by** a model, by reading.

**How it showed.** A debit was committed while the credit's node was down. That node was then recovered alone. The credit stayed aborted, with every disk back.

**Cause.** The decision was only in set-aside files of `__transaction_state`, which nothing read.

**Fix.** Each node goes through those files. It searches each lost commit's partitions, and sends the batches that were aborted to the returned stream. A recovered partition also gets the missing marker, and every node compares its files of that partition again. After a recovery of the coordinator, an abort no longer settles a set-aside batch.

**Cost.** Each such partition is read back to a commit that is a day older, or else whole. The status does not show that search.

**What is left.** A decision that is on no disk cannot return, nor can a batch that cleanup has removed meanwhile. A group's offsets do not return.

**Test.** `TransactionsTest.aCommitStaysWholeThoughARecoveryGaveUpItsDecision` and `aCommitStaysWholeThoughARecoveryGaveUpItsDecisionAndABatchThatHadNoMarker`.

# LE23: An abort of nothing ends librdkafka's producer

**Found by** a tester, a model, on 0.4.0.

**How it showed.** AddPartitionsToTxn was lost, and the abort got `INVALID_TXN_STATE`. Kafka does the same.

**Cause.** It is taken for an abort of the last transaction, which has committed.

**What is left.** All of it. The two requests have the same bytes. To grant both was tried, and acknowledged the abort of a committed transaction ([TD4](td4-abort-granted-after-commit.md)), which is worse. In an epoch's first transaction an abort of nothing is granted, and counts as that transaction.

**Test.** `TransactionsTest.theOlderProtocolMayAbortATransactionThatNeverReachedItsCoordinator`, which is expected to fail.

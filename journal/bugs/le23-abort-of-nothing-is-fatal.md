# LE23: An abort of nothing ends librdkafka's producer

**Found by** a tester, a model, on 0.4.0.

**How it showed.** AddPartitionsToTxn was lost, and the abort got `INVALID_TXN_STATE`.

**Cause.** It was taken for an abort of the last transaction, which had committed.

**Fix.** It is granted, and changes nothing. In an epoch's first transaction it now counts as that transaction, so that a late copy cannot end the next.

**Cost.** The older protocol cannot tell it from an abort that follows a commit of the same transaction. That is granted too, and the commit stands.

**Test.** `TransactionsTest.theOlderProtocolMayAbortATransactionThatNeverReachedItsCoordinator`.

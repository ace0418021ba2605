# ST8: The status never warns of the room for transactional IDs

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Every node said that all was well after 6,641 IDs had been refused.

**Cause.** That room was not among the limits that a node reports.

**Fix.** It is now.

**Test.** `TransactionsTest.aKnownProducerBeginsAWideTransactionWhileIdleIdsFillTheirRoom`.

# ST7: Idle IDs keep out the transactions of known producers

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With 12,559 idle IDs, a known producer was refused a transaction over 100 partitions.

**Cause.** Only a transaction of up to 85 partitions could use the reserve.

**Fix.** That of [GU6](gu6-one-user-stops-transactions.md).

**Test.** `TransactionsTest.aKnownProducerBeginsAWideTransactionWhileIdleIdsFillTheirRoom`.

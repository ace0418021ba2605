# GU14: Refused batches hold readers back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 20,000 batches under invented epochs were refused, but each opened a transaction, and those ended at 40 a second.

**Cause.** A trusted connection stored a batch of any higher epoch before it asked.

**Fix.** That of [J24](j24-fenced-batch-is-stored.md).

**Test.** `TransactionsTest.aBatchOfAnEpochThatWasNeverGivenOutIsNotStored`.

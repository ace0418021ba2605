# K18: After a recovery, an open transaction holds its readers until an operator decides

**Found by** a model, by reading the guides of 0.6.0.

**How it shows.** A recovery of a coordinator leaves a partition with an open transaction. It has no timeout, and readers of committed messages wait behind it.

**Cause.** That is the fix of [J4](j4-recovery-gives-up-a-decision.md), where an abort tore a committed transaction.

**No fix.** Take two histories. In one, the lost nodes committed the transaction, told its producer so, and showed its other part to readers. In the other they never decided it. The survivors have the same bytes in both.
A timeout would abort in both, and so lose half of an acknowledged commit in the first. A commit would show an unfinished transaction in the second. Only the application, or a disk that returns, knows which it was, and both can already end the wait.
No code was tried, since the release before 0.6.0 was that attempt.

**Test.** `TransactionsTest.aTransactionInDoubtHoldsReadersOnlyForItsTimeout`, expected to fail.

**Checked** by [a second model](../limits-checked.md#the-waits). The argument does not cover a part that has committed in a partition that survives.

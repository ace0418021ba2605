# TP3: A cluster restore tears a transaction whose marker is only in the bucket

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A transaction committed while one of its streams was deleted. That was restored, and the site was lost before the next cut. Only the other stream had its message.

**Cause.** A cluster restore aborted the seed's open transactions, and did not look for [their commits](th1-restore-tears-transaction.md).

**Fix.** It takes along those commits that are older than the cut, and leaves the seed's transactions to be settled by them.

**Cost.** A commit and a cut are ordered by two nodes' clocks here. That matters only if the commit, the stream's restore and the loss all fall between two cuts.

**Test.** `TransactionsTest.aCommitThatOnlyTheBucketKnowsOfSurvivesTheLossOfTheSite`.

# TP3: A cluster restore tears a transaction whose marker is only in the bucket

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A transaction committed while one of its streams was deleted. That was restored, and the site was lost before the next cut. Only the other stream had its message.

**Cause.** A cluster restore aborted the seed's open transactions, and did not look for [their commits](th1-restore-tears-transaction.md).

**Fix.** It takes along those commits that are older than the cut, and leaves the seed's transactions to be settled by them.
At first two nodes' clocks said which was older. Now the metadata's version does: a commit has the controller make a new one, and a cut records the version while all markers are held.

**Cost.** The marker for a deleted stream waits for the controller, as well as for the bucket.

**Test.** `TransactionsTest.aCommitThatOnlyTheBucketKnowsOfSurvivesTheLossOfTheSite`, and the two after it.

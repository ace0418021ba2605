# OP3b: A transaction that commits after its disks have returned is lost

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The files were marked as returned, and the commit was then acknowledged.

**Cause.** A missing marker was taken for an abort.

**Fix.** The file stays due until the coordinator says that no marker will come. The partition is then searched to its end.

**Cost.** Messages behind an open transaction return only after it ends.

**What is left.** Nothing known.

**Test.** `TransactionsTest.lostMessagesOfATransactionThatCommitsAfterTheirDisksAreBackAreReturned`.

# N45: A recovery that has done everything says that it was interrupted

**Found by** a tester of the core, on real processes.

**How it showed.** A recovery was answered 504 with no further fault, and the next plan was empty. Streams were being made and deleted all the while.

**Cause.** A deletion that has waited for a controller goes through as soon as that is recovered. The order to recover the deleted stream then finds nothing, which was taken for a failure.
The first run kept no verdicts, so that it had this cause is inferred.

**Fix.** An order for a partition that has been deleted counts as done.

**Test.** `RecoveryTest.aDeletionThatTheRecoveryLetsThroughDoesNotInterruptIt`.

**Cost.** None.

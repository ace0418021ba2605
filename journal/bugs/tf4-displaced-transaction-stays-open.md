# TF4: Nothing can end an open transaction of a displaced coordinator

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** After a merge, readers waited for the whole timeout, though the ID had a new producer.

**Cause.** Clients reach only the new topic, and the displaced one kept the transaction open.

**Fix.** A displaced coordinator aborts its open transactions at once.

**Test.** `TransactionsTest.aDisplacedCoordinatorAbortsWhatNoClientCanEndAnyMore`.

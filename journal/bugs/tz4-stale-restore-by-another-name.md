# TZ4: A stale restore loses messages if another used the stream's other name

**Found by** a tester, a model, after 0.4.0.

**How it showed.** `t` had once been restored as `u`. While `stream restore t` waited for the bucket, `u` was restored, got messages, and was deleted. The first command then brought the stream back without them.

**Cause.** Restores conflicted by names, and a deleted stream is found by any name that it has had.

**Fix.** A restore's targets are the stream's id and its new name. Receipts keep their format.

**Cost.** None. The receipts that a controller of 0.4.0 writes lack the id, so the guard is whole only once every node is upgraded.

**Test.** `DeletedStreamTest.aPlanFromBeforeItsLastLifeIsNotCarriedOut`.

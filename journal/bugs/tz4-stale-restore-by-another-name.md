# TZ4: A stale restore loses messages if another used the stream's other name

**Found by** a tester, a model, after 0.4.0.

**How it showed.** `t` had once been restored as `u`. While `stream restore t` waited for the bucket, `u` was restored, got messages, and was deleted. The first command then brought the stream back without them.

**Cause.** Restores conflicted by names, and a deleted stream is found by any name that it has had.

**Fix.** A restore's targets are the stream's id and its new name. Receipts keep their format.

**Cost.** None.

**Given up.** The guard is whole only once every node is upgraded. A node of 0.4.0 sends its command with no condition, and a controller of 0.4.0 writes receipts without the id. If both run 0.4.0, no newer code takes part, so no fix is possible. `aStalePlanOfTheEarlierReleaseIsNotCarriedOut` is expected to fail.

**Test.** `DeletedStreamTest.aPlanFromBeforeItsLastLifeIsNotCarriedOut`.

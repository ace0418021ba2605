# TJ7: A point in a lost bucket leaves a compacted stream with no backup

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The bucket was emptied just after an election. The status became healthy, but no object had the stream's messages.

**Cause.** The new leader's point landed in the empty bucket, and a later leader took over its chain of missing copies.

**Fix.** Whoever takes over a chain checks its copies, and begins a new chain if one is missing. That includes a deleted stream's final point.

**Cost.** One listing for each compacted partition at each election.

**Test.** `LostBucketTest.aPointThatOutlivesItsCopiesInALostBucketIsNotBuiltOn` and `aLeaderThatMissedTheLossDoesNotBuildOnMissingCopies`.

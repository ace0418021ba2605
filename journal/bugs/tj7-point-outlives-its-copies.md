# TJ7: A point in a lost bucket leaves a compacted stream with no backup

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The bucket was emptied just after an election. The status became healthy, but no object had the stream's messages.

**Cause.** The new leader's point landed in the empty bucket, and a later leader took over its chain of missing copies.

**Fix.** A node that has noted a loss checks the copies of each chain that it takes over, and begins a new chain if one is missing.

**Cost.** On such a node, one small read for each copy at each election.

**What is left.** A leader whose process began after the loss has noted none, and does not check. No test shows that yet.

**Test.** `LostBucketTest.aPointThatOutlivesItsCopiesInALostBucketIsNotBuiltOn`.

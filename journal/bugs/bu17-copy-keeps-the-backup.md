# BU17: A restore has a copy's messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After a copy of the cluster had used the bucket, a restore lacked all that the original saved later.

**Cause.** The copy's points had higher terms, and stayed the newest.

**Fix.** After its first point, a leader lists newer ones. If it then still commits an entry, they are no successor's, and it deletes them. A node that has noticed a copy goes on with no earlier chain.

**Cost.** One listing for each partition at each election.

**What is left.** If a copy at the same addresses goes unnoticed and its terms were lower, a compacted stream's backup can go on from the copy's.

**Test.** `LostBucketTest.aPointThatACopyOfTheClusterLeftHidesNoLaterOne`.

# BU4: After a lost bucket, nothing is uploaded again

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The status was healthy with no backup, and replacing the disks in turn destroyed a message that all three had.

**Cause.** The metadata's backup, the chains and the index trusted what they had once stored.

**Fix.** A node that [notices a loss](tj5-lagging-bucket-has-a-hole.md) stores its points and chains again. The leader writes missing objects again from its log, under their old names (`Reupload`), and a follower does so with what the leader leaves.
A replica that has an object only in part keeps its log, until the operator has put the older messages back or given them up.

**Cost.** Such a replica's disk fills meanwhile, under a degraded status.

**Test.** `LostBucketTest.whatTheNodesStillHaveIsUploadedAgain`, `aFollowerUploadsWhatItsLeaderNoLongerHas` and `whatOnlyTheBucketHadIsReportedUntilItIsGivenUp`.

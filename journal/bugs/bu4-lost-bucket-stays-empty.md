# BU4: After a lost bucket, nothing is uploaded again

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The status was healthy with no backup, and replacing the disks in turn destroyed a message that all three had.

**Cause.** The metadata's backup, the chains and the index trusted what they had once stored.

**Fix.** A node whose signature has gone stores its points and chains again. Each leader checks its oldest object, and writes missing roots again from its log, under their old names (`Reupload`). What only the bucket had stays in the status until it is given up.

**Cost.** One or two listings for each partition at each election.

**What is left.** Only the leader's log is used, and not for an object that it has in part. A single object that goes missing amid others is found only by a reader.

**Test.** `LostBucketTest.whatTheNodesStillHaveIsUploadedAgain` and `whatOnlyTheBucketHadIsReportedUntilItIsGivenUp`.

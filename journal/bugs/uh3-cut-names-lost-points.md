# UH3: The cut after a lost bucket names lost points

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** A bucket came back empty, and the controller's leader reached it before the other nodes. For up to 40 s, a restore tore a transaction, though the status was healthy.

**Cause.** An idle partition gave the cut its last point, even while its node could not reach the bucket. The prompt cut of [UD3](ud3-healthy-before-the-cut.md) made that likely.

**Fix.** It does so only if its node trusts the bucket, and has seen no loss since that point. Otherwise the cut fails, and is soon tried again.

**Cost.** A node that cannot reach the bucket holds up cuts even if its partitions with transactions are idle. The status names that node.

**Test.** `SoundBackupTest.aCutNamesNoLostPointsOfNodesThatHaveYetToReachTheBucket`.

# VH1: A rolling restart looks like two copies of the bucket

**Found by** a tester, which is a model, before 0.6.0. The cause is in 0.5.0 too.

**How it showed.** The controller's leader changed three times in a minute, with no change to the metadata. For 10 s the status then said "the controller does not keep the metadata there up to date. Give every node the same --archive". Nothing was lost.

**Cause.** A node says that when the time until which the bucket's metadata was current has stood still for a minute. Each new leader stored a snapshot with a later time, but of the same version. Of those the oldest is listed first,
and `metadata/confirmed` overrules its time. A leader wrote that object only in its second round.

**Fix.** A new leader writes `metadata/confirmed` with its first snapshot. That is one more request for each change of the controller's leader.
To pick the latest snapshot of a version would also have worked, but changes what a restore reads.

**Test.** `SoundBackupTest.aRollingRestartIsNotTakenForTwoCopiesOfTheBucket`, which failed before the fix.

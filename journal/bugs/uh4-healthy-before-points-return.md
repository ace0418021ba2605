# UH4: The status is healthy before lost points are back

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** A bucket came back empty. After 3 s of a healthy status, a restore had empty streams, or found no backup.

**Cause.** After a loss, an idle partition's backlog began at zero, and the metadata waited for its next round.

**Fix.** Both count as overdue from a loss until they are stored again. A cut waits for the metadata.

**What is left.** By the code, a backlog shows up to a second after the loss is noticed, and a leader that is elected after that starts with none ([UD3](ud3-healthy-before-the-cut.md)). No fix was tried.

**Test.** `SoundBackupTest.aLostBucketIsNotHealthyAgainBeforeItHasThePointsAndTheMetadata`.

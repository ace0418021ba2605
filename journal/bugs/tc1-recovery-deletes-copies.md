# TC1: A recovery deletes a compacted stream's copies

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Messages that a recovery gave up never came back from the bucket, and their copies went after the grace.

**Cause.** Only tiered objects were returned, and a leader deleted all that was older than its point.

**Fix.** An earlier history keeps its last point and its copies, which are returned like given-up objects.

**Cost.** They stay until the stream is deleted, and are read after each recovery.

**Test.** `RecoveredBackupTest.aCompactedStreamsMessagesComeBackFromItsCopies`.

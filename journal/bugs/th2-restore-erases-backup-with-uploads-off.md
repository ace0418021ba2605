# TH2: A restore erases the backup of a compacted stream whose uploads are off

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A second restore had none of its 50 keys.

**Cause.** The point that is kept while uploads are off was never the seed.

**Fix.** It is the seed if there is no later one, and the seed's copies are taken into the cluster's own folder.

**Cost.** None that was seen.

**Test.** `SoundBackupTest.aCompactedStreamWithUploadsOffKeepsItsBackupThroughARestore`.

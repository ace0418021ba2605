# BU15: With uploads off, a restore forgets producers

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A device was told to go on from 0, and its five retries were stored again.

**Cause.** The point had the producers as of the log's end, which cannot be taken back by over eight batches.

**Fix.** As [BU3](bu3-uploads-off-erases-backup.md).

**Cost.** None that was seen.

**Test.** `SoundBackupTest.aBackupKeepsItsProducersWhenUploadsAreTurnedOff`.

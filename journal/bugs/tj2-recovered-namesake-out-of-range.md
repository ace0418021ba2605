# TJ2: After a recovery, a read from 0 was out of range in a namesake

**Found by** a tester (a model), who tried to break [N68's fix](n68-reader-resumes-in-a-namesake.md).

**How it showed.** A stream began at 100, and was recovered with no loss. At 0 or 60, librdkafka got none of its 150 messages, and HTTP got 416. A restore did the same.

**Cause.** Only a partition's first `RecoveryPoint` said where it began, and a recovery or a restore replaced that point.

**Fix.** Each point inherits the first offset from the one before it.

**Cost.** An ignorable field, which is written only for partitions that begin above 0, and so only from level 6.

**Test.** `NamesakeTest.recoveredNamesakeStillLeadsOlderOffsetsToItsStart` and `restoredPointKeepsTheFirstOffset`.

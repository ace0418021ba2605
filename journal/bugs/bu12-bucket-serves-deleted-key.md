# BU12: The bucket brings back a deleted key

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After one bad byte, a whole read had an old value and no tombstone.

**Cause.** Any failed read was answered from objects that had been uploaded before the compaction.

**Fix.** The bucket does not stand in for compacted parts of the log.

**Cost.** Such a read waits for the repair.

**Test.** `SoundBackupTest.aDamagedSegmentIsNotReplacedByObjectsFromBeforeItsCompaction`.

# LE7: A deleted stream comes back with settings that had been replaced

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A retention of 30 days became 100 s again, and every message expired. An undone trim came back too.

**Cause.** The stream was recorded as of the last snapshot, and its start as of the last point.

**Fix.** The stream is recorded as it is at its deletion, and the final point has its start.

**Cost.** One PUT for each deletion.

**What is left.** If the bucket fails for three minutes after the deletion, the last snapshot is used.

**Test.** `DeletedStreamTest.itHasTheSettingsThatItWasGivenLast`, `aTrimThatWasUndoneStaysUndone` and `aStreamThatNoSnapshotHadComesBack`.

# TC3: A full disk keeps archived segments

**Found by** a tester, a model, after 0.4.0.

**How it showed.** It stayed full though the bucket had everything.

**Cause.** Each log gave up its older half in whole segments, so a log of one segment gave up nothing.

**Fix.** A disk that is still full after 10 s gives up all that is archived.

**Cost.** More reads then go to the bucket.

**Test.** `TieringTest.aFullDiskDropsAnArchivedSegmentThatIsItsLogsOnlyOne`.

# SG8: A stale block stood in for newer entries

**Found by** `StoreModelTest`, with seed 12, once a change to packing had moved its blocks.

**How it showed.** A read gave three entries that the log had lost in an earlier life, in the place of the ones that it had now.

**Cause.** A repair joined small blocks, so that one reached across the segment's end as the last checkpoint had it. A note in the write-ahead log keeps such a segment from growing, but damage to that log took the note.
That start sealed the segment only in memory. A later one let it grow, so two blocks claimed the same positions.
A real replica gets the same committed entries back, so the answer could be wrong only if a recovery had replaced them too.

**Fix.** After damage, a start seals for good a packed segment whose file has not the length that the checkpoint gives.

**What failed.** I first blamed a stale patch. There was none.

**Test.** `StoreModelTest.everyStartWithPackedSegmentsFindsAPrefixOfWhatWasWritten` fails without the fix.

**Cost.** After damage, a log that had grown begins a new segment, also if the node starts once more before it writes.

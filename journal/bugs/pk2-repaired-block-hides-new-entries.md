# PK2: A repaired block hid the entries that replaced its own

One model suspected it from reading, and another showed it in the simulated store. No release had it.

**Seen.** A segment had six entries at its checkpoint, and then a seventh. Its file was zeroed and repaired, and the power was cut. A recovery then gave up the seventh entry. Its replacement was saved, but reads gave the old one.

**Cause.** A repair joins small blocks, which then take less room. So the one new block had seven entries, and lay wholly before the end that the checkpoint knew. The start cut the file back to that end, and let it grow.
A reader takes the first block that has its position, and the old entry's checksum, index and offset were all still right.

**Fix.** A repair of a packed segment first syncs a record in the write-ahead log. A start that replays one marks that segment as cut, so it never grows again. Any later checkpoint covers all that the repair wrote, so nothing else need be kept.
Each job of a repair waits for one more fsync.

| not chosen | why |
|---|---|
| a start looks for blocks beyond each segment's end | It is two or three reads for each busy log, where starts are already slow. |
| no segment grows after a crash | Each start would add a segment to each busy log, as in [F19](f19-starts-add-segments.md). |
| a repair waits for a checkpoint | A full disk may have no room for one, and a busy segment would need one for each job. |
| a repair ends its blocks at the checkpoint's end | The next block would still begin in the room that it has saved. |

**Test.** `PackedSegmentTest.repairedBlockHidesNoEntryThatReplacesItsOwnAfterACrash`.

# F1: A crash while the disks fill leaves no room to start

**How it showed.** Three nodes were killed as their disks reached the reserve. Each start then took the disk to zero and failed.

**Cause.** A start wrote all of the log since the checkpoint to new segments, up to 1.1 GB, and kept the same entries at the ends of the old ones.

**Fix.** Once it has found the log whole, a start [cuts the old segments back](bug-f19-starts-add-segments.md), and deletes drafts and spare log files if room is short. So it needs room only for what had yet to be flushed.
The exception is each log's last entries, which the log does not know to be committed, and which go into both checkpoints. For their sake the log may be no longer than the free space less half the reserve, and checkpoints come more often as the reserve comes near.

**Test.** `RoomTest.crashAtAnyMomentOfFillingTheDiskLeavesRoomToStart` and `crashWhileManyLogsFill...`; `FillingDisksTest`, which fills disks through random crashes.

**Cost.** Within 2 GB of the reserve, a node under a high load takes checkpoints more often, down to one for each eighth of the store's memory.

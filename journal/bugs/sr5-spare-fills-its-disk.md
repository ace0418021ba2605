# SR5: A spare copies a history for which it has no room

**Found by** a model that tested 0.6.0.

**How it showed.** A compacted stream of 200 MB was copied to a node with 100 MB to spare, and then to a second. Both became full, and every publish got 507.

**Cause.** The copy was limited only as a compaction is, at half of the reserve.

**Fix.** A copy that a replica can do without first has `FreeSpace` promise it the size of the leader's files, a quarter above the reserve and beside the node's other copies. It is given up if the disk comes that near all the same.
The leader now tells the size of its files, and not of their unpacked contents, which could be four times as much.

**Test.** `SpareTest.spareCopiesNoHistoryThatWouldFillItsDisk`.

**Cost.** With no room the log stays uncompacted, and a rebuild on the spare's node waits. The node's log says so.

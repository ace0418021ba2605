# LE1: MQTT used up a full disk's reserve

**Found by** a tester, a model, on 0.4.0.

**How it showed.** On full disks, 9,500 connections with wills of 30 KB took the last 250 MB in a minute. No stream could then be deleted.

**Cause.** Internal topics could use the whole reserve, and compaction, which keeps them small, stops at half.

**Fix.** A full disk reports how much it has above five eighths of its reserve, in an ignorable field. MQTT's and transactions' records are refused unless a majority has some. Groups could do the same harm, and now stop short of the room for a start.

**Cost.** If something else fills a majority of disks beyond that line, large records wait for room. [Small ones go on](td6-full-disk-stops-readers.md).

**Test.** `FullDiskTest.stateThatKeepsGrowingLeavesRoomToDeleteAndToCompact`.

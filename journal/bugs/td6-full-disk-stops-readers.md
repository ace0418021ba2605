# TD6: On full disks, sessions could not resume and transactions could not end

**Found by** a tester, a model, in the fix of [LE1](le1-state-eats-the-reserve.md). No release had it.

**How it showed.** Another program left 150 MB on each disk. A lasting MQTT session was turned away, and a transaction that had timed out went on holding its readers back.

**Cause.** Below five eighths of the reserve, every record of MQTT's and transactions' state was refused.

**Fix.** Below that line a batch of state is still taken if it has at most 16 KiB, and at most 1/1024 of the room that groups have left. So small records go on for longest, and room stays for groups and for a deletion.

**Cost.** A flood of small records can take compaction's room, until a stream is deleted. A session whose record is larger still waits.

**Test.** `FullDiskTest.smallRecordsOfStateGoOnOnceLargeOnesAreRefusedAndStillLeaveRoomToDelete`.

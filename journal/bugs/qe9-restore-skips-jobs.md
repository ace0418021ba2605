# QE9: After a restore, a queue skipped new jobs

A model found it, testing 0.6.0 on real processes.

**Seen.** A group got its start from a reset. After a restore, a partition that had had no message had no queue. It opened at `latest`, and 10 of 20 jobs were never delivered.

**Cause.** An empty partition wrote no restore point, even with a queue. And a reset left its offsets only in the partitions, so the coordinator decided the start a second time.

**Fix.** A change of a queue makes a point due. A reset ends by storing the starts at the coordinator. They are read back from the partitions first: an offset beyond the end means the end, and stored as given it would skip jobs at a later opening.
The request that notes starts carries them, since a second reset request would be put in doubt by the first.

**Tests.** `QueueCrossingsTest.aRestoreHasTheQueueOfAPartitionThatHasHadNoMessage`, `ShareApisTest.aQueueThatIsLostAfterAResetOpensWhereTheResetSaid`. **Cost:** two more round trips for a reset, and a small object for each empty partition with a queue.

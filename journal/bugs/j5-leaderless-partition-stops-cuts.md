# J5: One partition with no leader stops the cuts

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** While any partition had no leader, the backup of all groups and transactions fell behind, as the status said.

**Cause.** Only a partition's leader knows whether it has had a transaction since the last cut.

**Fix.** None. One attempt let a cut go on without the leaderless partitions, which kept their points of the cut before. Cuts then went on, but `ArchiveRunTest.aRestoreShowsNoPartOfATransaction` found a torn transaction at seed 6.

A safe fix needs a record, outside the partition, of whether it has had a marker since the last cut. Coordinators forget that, and a new one never knew it. To keep it in the metadata or the bucket would make commits wait for those.
That leaves a new record in the coordinators' state, which has not been tried.

**Test.** `SoundBackupTest.cutsGoOnWhileAPartitionWithNoTransactionsIsDown`, a known bug.

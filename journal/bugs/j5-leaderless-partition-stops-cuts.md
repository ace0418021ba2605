# J5: One partition with no leader stops the cuts

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** While any partition had no leader, the backup of all groups and transactions fell behind, as the status said.

**Cause.** Only a partition's leader knows whether it has had a transaction since the last cut.

**Fix.** None. One attempt let a cut go on without the leaderless partitions, which kept their points of the cut before. Cuts then went on, but `ArchiveRunTest.aRestoreShowsNoPartOfATransaction` found a torn transaction at seed 6.

A safe fix needs a record, outside the partition, of whether it has had a marker since the last cut. Coordinators forget that, and a new one never knew it. To keep it in the metadata or the bucket would make commits wait for those.
That leaves a new record in the coordinators' state, which has not been tried.

**Test.** `SoundBackupTest.cutsGoOnWhileAPartitionWithNoTransactionsIsDown`, a known bug.

**Looked at again for 0.7.0,** by reading, and no code was tried. A cut may leave a partition out only if no commit has named it since its last point in a cut.

| who could know that | why not |
|---|---|
| The coordinators' memory | The fault that takes the partition's leader usually moves some coordinators too, so the answer would be "unknown" just when it is needed. |
| Their logs, as a new coordinator loads them | Compaction removes a decision within seconds under load. |
| The partition's remaining replicas | Without a majority, they may lack the marker. |
| A field in each transactional ID | It would be written again with every step of every transaction, and goes when the ID expires. |
| A record of its own in each coordinator, of the partitions that have ever joined | This is sound, and the one to build. It needs a feature level, a first cut after which the records are complete, a rule for recovered coordinators, and a step that names the missing partitions. It helps only partitions that never had a transaction. |

It stays open since a mistake there tears transactions in silence, while the present wait is shown in the status, and the guide says how to restore the newest messages instead.

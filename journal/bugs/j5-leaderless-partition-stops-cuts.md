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

## Narrowed in 0.7.0

That record is built. Each coordinator keeps 16,384 bits, one for each partition id modulo that, and saves a partition's bit before it sends the first commit marker there (`CommitRecord`). A cut may leave out a partition with no leader if all of these hold:

- The newest cut in the bucket has no point of it. A restore then takes the same point of it by either cut.
- That cut was made while the same coordinators all kept their records. It stores a sum over their ids and last recoveries for that, so a recovery, a merge or a raise of the level needs one whole cut first.
- No coordinator has its bit, as of the hold.

A partition that shares a bit with another only makes the cut wait, as before. The first cut that asks begins the record, so a cluster with no archive stores nothing.

**Cost.** One record of up to 2 KiB in the same batch as a coordinator's first commit in a partition. While a partition has no leader, each attempt reads the last cut, and the nodes name the partitions that they lead.

**Tests.** `SoundBackupTest.cutsGoOnWhileAPartitionWithNoTransactionsIsDown` passes. In `TransactionsTest`, `noCutLeavesOutAStreamThatIsDownJustAfterItsFirstCommit` fails if the bits are ignored.
`SoundBackupTest.aNewControllerKnowsHowOldTheLastCutIs` had used this bug to stop the cuts, and now takes a transactional partition down.

**What is left.** A partition that has had a transaction still stops the cuts. If it has had a commit since the last cut, nothing else is possible: its part is on no node that answers, and later transactions may have read it.
If it has been idle, its last point could be used again. That needs bits that are cleared at each cut, and so a write for each busy partition every 40 s, and was not built. `TransactionsTest.cutsGoOnThoughAStreamThatHasHadACommitIsDown` is expected to fail.

# One rule for a merge

**The problem.** A node can return with changes that a recovery of the controller has undone. They were taken back by a three-way merge, which tried to repeat each unless a command since the recovery had been aimed at the same thing.
To know that, it read receipts, made twins of the returning node's last receipts, and kept lists of stalled partitions and replaced passwords. [N26](bugs/n26-merge-undoes-what-a-recovery-applied.md) alone was mended five times.
Two bugs were left, and both dropped something under a status of "all is well": a stream whose name had been taken ([N51](bugs/n51-first-use-takes-a-name.md)), and users whom an unrelated command seemed to concern (N54).

**The rule.** A returning node can only add data or take away rights. Either is safe whatever has been done since, and whether or not the change had committed, so the merge no longer asks.
All that it finds, taken or not, goes into a `MergeReport`, which the status names until it is dismissed. `ValueFamily` gives each family of keys its rule, and a key of no family is only listed.

## Options

| question | option | why or why not |
|---|---|---|
| What is merged? | Nothing: set all aside and report it | The least code. But a deleted user would read again, and a lifted retention delete, until somebody read the report. |
| | The rule, with no fork | Tried on paper. A user who was created since the recovery looks just like one whom the returning node has deleted, so every merge would delete the new users. |
| | **The rule, on what is news since the fork** | The fork's hashes stay, in their format, so 0.3.0's forks open and its nodes read ours. |
| Who keeps a name that two streams have? | Always the newer | No running client is disturbed. But the newer is mostly a stand-in that an application made at its start, and the stream's history would be under a name that no program reads. |
| | Always the returning one | A disk that turns up after months would take the name from a stream in use, and give it to one with no majority. |
| | Append the one to the other | That breaks producers' order, and in a compacted stream an old value would replace a new one. |
| | **The returning one during the pause, and the newer after it** | The pause is the time in which the operator still expects nodes back. An overruled rival never takes a name. |
| A changed password | Take the new one | It is a new right, and may be the very one that an uncommitted change replaced. |
| | **Revoke the old one, and list the new** | If the password has been set here since, that one stays. |
| A lost change between a retention and compaction | Pause the stream again | That was the old way. An operator who resumes without looking then loses messages. |
| | **Raise the limits until both keep as much** | It may override a limit that was set since. That is in the report, and costs only disk. |
| The recovery lacks the groups' topic | Create none during the pause | No group could work until cleanup was resumed, and a later return would still need an answer. |
| | **Adopt it as displaced, and read its offsets once** | The mark that it has been read is a record in the coordinator's own log, so deleted offsets stay deleted. |

A swap of names needs no new kind of change, and so no feature level: two `TopicPut`s in one delta do it, since the second overwrites the name that the first has left.

## What failed

The first version only kept a group's two offsets apart. On real processes, with librdkafka 2.0.2 running across the swap, the producer lost and doubled none of 175 messages, but the group's consumer read 60 of 275, with no error.
Its fetches went on in the displaced partition. Had they moved, it would have taken its position along, skipped the returning stream's first 60 messages, and committed that.
So a fetch by name now checks that the name still leads to its partition, and the coordinator removes the members of a group whose offsets have moved (`MergedOffsets`). They join again, and ask for their offsets. The consumer then read all 257 messages of that run, in 301 reads: until its next heartbeat it goes on from its old position.

**A wrong guess** was that this would remove many hundreds of lines. What was deleted is outweighed by what the old merge never did: keeping both streams and their offsets, and the report with its routes and command.

**The stand-in for a paused retention stays** in DescribeConfigs ([N52](bugs/n52-backup-copies-a-paused-retention.md)). The stored value would reach a backup through MirrorMaker, and -1 has already misled a tester into a loss.
To hide the setting from MirrorMaker would give a new backup topic the default of seven days. That was reasoned, and not run.

## Cost, and what is left

- Users, rights, quotas, deletions and shorter retentions that a recovery lacks must be made again by hand. A stream that had been deleted has no leader until then.
- A reader outside any group, or in one that has committed nothing yet, which keeps a bare offset across a swap, goes on at that offset in the other stream. Its request is the same as that of a reader of the returning stream, as when a stream is deleted and made again. The status is degraded meanwhile.
- If both sides have made an audit topic, the returning one is set aside and listed. Under another name, a rule for every stream would open it.
- A report holds 128,000 characters, and counts what does not fit.

**Tests.** `HistoryTest`, `RandomHistoryTest`, `RandomRivalsTest`, `OffsetsAfterRecoveryTest` and `MergeIT`.

## How a recovery reaches the nodes

An operator's [recovery](../docs/recovery.md#a-lost-majority) of a partition is a change to the metadata too. It gives every replica a new member id, so that
none from before can talk to one from after, and makes the survivor the only voter. Each other replica sets aside what the survivor may lack, and cuts its log and
its state back to the rest (`GivenUpEntries`). Its node sends the batches that the stream lacks (`SetAsideSender`) to the leader of a returned stream, which saves each once (`ReturnedWriter`). The controller is recovered by a new version
of the metadata that one node makes, far ahead of the old ones, and starts again on empty logs.

That version begins a new `History`, and is its id. A node never adopts a history that does not descend from its own, and has no link to a node that has one (`Lineage`).
If it has changes that the recovery lacked, it holds back (`HistoryKeeper`) until the controller has merged them (`HistoryMerge`), by one rule: it can only add data or take away rights. `ValueFamily` says what that means for each family of the metadata's values. A log's generation is a version, and so tells its history.

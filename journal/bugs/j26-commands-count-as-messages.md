# J26: Takes and elections counted towards `retention.bytes`

It was a stated limit. So a user who might only take jobs could delete a stream's messages, by renewing one lock.

**Cause.** The limit went by segments' lengths, and a segment has every entry of the Raft log.

**Fix.** It has two parts.

- A segment knows how much of it is commands, and `retention.bytes` leaves that out. From level 8 a checkpoint has the count. `local.retention.bytes` still counts everything, since it deletes no message.
- Commands then need a bound of their own. In a partition that has had a queue, each replica turns old segments into retained data, which has only the batches (`SheddingPass`).
  It does so once they have more commands than the log has messages, and more than `retention.bytes` or one full segment, whichever is less. As in compaction, a follower has five minutes to fetch them first.

| not chosen | why |
|---|---|
| let commands beyond an allowance count again | The same deletion, a little later. |
| refuse takes beyond an allowance | A take and its acknowledgment are longer than many a job, so a sound queue would stop until its stream expires. |

**Tests.** `QueueWaitsTest.whatWorkersSayDoesNotCountTowardsTheRetention`, `whatWorkersSaidBeforeARestartDoesNotCountEither`, `whatWorkersSayFillsNoDiskAndAnAbsentReplicaStillCatchesUp`. Queues' random runs shed too.

**Cost.** A queue's partition can take twice its `retention.bytes` on disk, with five minutes of commands on top while a follower is away. Shedding rewrites fewer bytes than it frees.
A follower that is away for longer copies all the partition's messages, which are fewer bytes than the commands that it missed or had. Below level 8, a restart makes earlier commands count again.

**Found on the way.** Queues' runs with recoveries showed that a copy of retained data left out a recovery's jump, as if it were compaction's placeholder. No reader missed a message. A copy now keeps it.

**XA1, a bug of this fix.** Found by a tester, a model. Neither a spare nor its leader sheds while the spare lacks the history, and beside a slow disk it lacks it for good. A worker's renewals then had no bound at all.
A spare of a partition that has had a queue now copies its history, as one of a compacted partition does. For both, the rule is now that its log is larger than what it lacks, and above 1 MiB. To wait until it outgrew the leader's would not do, since here that grows too.
The cost is that copy, which is no larger than what the spare has been sent already. The test is `whatWorkersSayFillsNoDiskBesideASpare`.

**Followers shed too early, another bug of this fix.** A reviewer, a model, read it, and the simulator showed it. Only the leader gave an absent voter its five minutes, and the other follower shed after 10 s. If the leader then failed, the absent voter had to copy the whole partition.
A follower now waits too while it has no link to some member, at the same cost in disk as its leader. The test is `aFollowerKeepsTheCommandsThatABrieflyAbsentVoterLacks`. A follower still does not know of a member that is up and far behind, and in compaction it waits for nobody.

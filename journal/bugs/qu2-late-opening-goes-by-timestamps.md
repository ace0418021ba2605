# QU2: A late opening went by timestamps, and a failed deletion repeated jobs

A model showed both on simulated nodes, from others' reading. No release had them.

**Seen.** A group began at `latest` while one partition had no room for its queue, or was down and then had two leaders. A job with an old timestamp that was saved there afterwards was never delivered.

**Cause.** [QU1's fix](qu1-late-opening-skips-jobs.md) noted when the group began, and worked out later where each partition had ended then. Nothing records that.

**Fix.** The first take asks every leader for its partition's end, and the coordinator saves those offsets before any queue is opened. The first offer wins. An opening, however late, is at the saved offset, and no clock is involved.
A partition that does not answer for 10 s begins at its first message. If none answers, the group does not begin.

**The price.** A group that begins during a partition's outage gets all that the partition holds. QU1's rule skipped that correctly after exactly one election, and its test now expects the old jobs too.
During a plain election the first take waits, and no old job comes. A group has an offset for each partition, as a consumer group does, where it had one for each stream.

| not chosen | why |
|---|---|
| keep QU1's rule for a partition that did not answer | A new leader cannot tell that no other has led since the group began. |
| no group begins while a partition is down | One dead partition would stop the work of all the others. |
| the log's `Ages`, as a safe bound | They are as coarse as its segments, and it would be a second rule. |

## A deletion that failed half way

It deleted one partition's queue, and timed out on another's frozen disk. The next take opened the first again at the group's original start, and two accepted jobs came again. Neither the old group nor a new one at `latest` would have got them.
Now the coordinator forgets the starts before any queue is deleted, so each partition is either as it was, or as in a new group. A group at `earliest` still gets a deleted partition's jobs again, as it does after a whole deletion.

**Tests.** `ShareApisTest.aPartitionThatOpensLateBeginsWhereItEndedThenWhateverItsTimestamps`, `aPartitionThatWasDownWhenItsGroupBeganSkipsNothingThoughLeadersChange`, `aGroupThatBeginsDuringAnElectionGetsNoOldJobs` and `aDeletionThatFailsHalfWayBringsNoAcceptedJobBack`.

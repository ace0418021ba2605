# QU1: A partition that opens late skips jobs

The author of the queues' doors named all three bugs here from reading. A tester, a model, reproduced and fixed them. No release had them.

**Seen.** On five real nodes, one of a stream's two partitions had no leader when six groups began at `latest`. Each got a job from the other partition. A job that was then saved in the first, just after its election, reached none of them.

**Cause.** Each partition began where it ended when a worker first asked. Its publishers are quicker than that worker. The same held for a partition that had no room for a queue, or whose opening a restore had lost.

**Fix.** The coordinator's note of a stream keeps the start that was first asked for, and every later opening goes by that. `latest` means the end only for 250 ms, in which several nodes open the same queues. Later it is the earlier of two places:

- where the leadership began, if that was after the group did. This needs no clock to be right, and is exact after one election.
- the first batch that is dated since.

| not chosen | why |
|---|---|
| timestamps alone | Producers choose them, so an old date would hide a job. |
| a late partition starts at its first message | One election would repeat a week of jobs. |
| the log's `Ages` | They are as coarse as its segments. |
| no partition opens until all can | The others would skip more meanwhile. |

**Left.** Timestamps alone decide if the same leader has led all along, and for what a leader in between has stored. [QU2](qu2-late-opening-goes-by-timestamps.md) replaced this rule.

## Two more, in the same code

- **A late reset undid HTTP workers' progress.** They are no members, so the coordinator's guard did not see them. A leader now says how long its queue has been idle, and a reset or deletion through Kafka's protocol that may be older must be repeated. HTTP's deletion has its tag.
- **A deleted group lived on in a deleted stream.** Once that was restored, workers got jobs from a group that could be neither described nor deleted. Deleting the queue in the hidden stream was tried, and failed: a sealed log takes no command. Refusing the deletion would hold up every ordinary cleanup for a day. So the queue still goes on, but a node notes its stream again when it hands out a job.

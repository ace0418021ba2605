# Queues: a window on a partition

**The problem.** In a consumer group one hung job holds up its whole partition, and there can be no more workers than partitions. Kafka's answer is the share group.
It keeps each group's state at a second coordinator, so an acknowledgment is a call to another broker and a write to another log. This entry is about the core. [The doors](queues-doors.md) have their own.

**Now.** A group's window is a section of the partition's own state (`QueueSection`, `QueueWindow`). The leader decides a cycle's takes and acknowledgments together (`LedQueue`), appends one entry, and answers when that commits.
So a queue shares its partition's failover, spares, snapshots and backup.

## Locks are in the log

The first design kept locks in memory, handed jobs out after a ReadIndex, and had a hand-off carry the locks. It was dropped on paper, and never built or timed.

| | locks in memory | locks in the log |
|---|---|---|
| a take waits for | a ReadIndex | a commit, which proves as much: one fsync on a majority more |
| a hand-off | needs a message of its own, ordered against TimeoutNow, and loses the locks if it ends in an election | needs nothing |
| after a crash | old tokens are refused, and their jobs are done twice | old tokens still work |
| deliveries | are not counted if the leader dies, so they have no bound | are counted before the worker has the job |

A Kafka client sends its acknowledgments with its next fetch, whose answer waits for a commit anyway. An HTTP worker pays the fsync.
Only a lock's age is in memory: each replica notes on its own clock when it applied the lock.
At first a new leader started that time again. The simulator's runs with many hand-offs showed that a dead worker's lock then never ends, if leaders change more often than locks last.

## Other choices

| choice | why |
|---|---|
| A window keeps only its unfinished runs. | Kafka limits the span from the oldest unfinished job, so one hung job stops its partition after 2,000 more. Here the limit counts jobs. |
| Entries are blind writes of runs. | Followers check nothing and need no settings, clock or messages. |
| The leader edits a copy that has its uncommitted entries, and appends in the same task. | The usual path may queue or refuse an entry, after which the copy would be wrong. So these entries go ahead of waiting publishes (`canTakeCommand`). |
| A lock's holder is a random number: a share session's, or one take's. | A token needs no table, and works at any node. An old connection's close matches no lock of the new session. |
| Each entry names its requests, and replicas remember the last few thousand. | A node retries an acknowledgment whose answer was lost. A retry that is not recognized, and holds no lock, is told "unknown" and never "not held". |
| A session's delivery does not count if its node is not the leader, or the leader has changed. | Java drops its acknowledgments when it hears of a new leader. A job gets only as many such excuses as its delivery limit, so the bound is twice the limit. |
| A take never waits at a leader. One watch for each node and queue does (`JobLane`), and wakes only as many polls as there are jobs for. | A take that waited in twelve partitions would get jobs from several at once, and give most back. |
| A small take is cut out of a large batch (`BatchCutter`). | One job of a batch of 1,000 is under 200 bytes, and not 15 KB. |
| No job is locked for another node while 8 MiB are on their way to it (`Outlet`). | Two hundred replies of 1 MB would close the link that Raft uses too. |
| From half the limit on, a job's company is halved, and its last delivery is alone. | A job that kills its workers takes no other with it. |
| With no dead-letter stream, a job is given up only once the controller has confirmed that setting. | The leader may not have heard of a stream that was just named. While the controller is down, such jobs wait, and count against the locks. |

## Crossings

| with | what happens |
|---|---|
| transactions | Markers are never jobs. `read_committed` stops at the stable offset, and finishes aborted batches unseen. |
| compaction | A job that a later message has replaced is finished, and not counted. |
| retention | Jobs below the start are counted as expired, by their offsets. One that is held can still be accepted, and one that is dying still gets its letter. |
| the bucket | A restore point was due only when offsets changed, so acceptances after the last publish would never have been backed up. It is now due when a window changes too. |
| a recovery | The queue is as the survivor had it. A replica that is ahead cannot undo these entries, so it is rebuilt, as one with transactions is. |
| a stream that is made again | It has new partitions, and so no windows. A hidden stream keeps its own. |

## Checks

`bin/simulate --queues` has workers with tokens and with sessions, jobs that are rejected or kill their workers, and retention that overtakes them. Every fourth seed has only slow disks, and there no token may fail and no delivery be lost.
`QueueRunTest` plants five faults between nodes and workers, and the checks find each.

Six wrongs were also put into the product itself, one at a time, for 40 seeds each.

| the wrong | found by |
|---|---|
| answering before the commit | `ACCEPTED_STAYS_ACCEPTED`, at seed 9 |
| giving a job up though its letter was not saved | `EVERY_JOB_ENDS`, at seed 7 |
| a snapshot without its runs | `EVERY_JOB_ENDS`, at seed 2 |
| a new leader refusing the last one's locks | `HAND_OFF_COSTS_NO_JOB`, at seed 4 |
| not comparing holders | nothing at first. Workers now try their old tokens, and `LATE_TOKEN_IS_REFUSED` finds it at seed 2. |
| not recognizing a retry | no random run, since "unknown" is a true answer. `QueueFailoverTest` has that case. |

**Cost.** In one profile of a node under `keelson bench queues`, with three nodes and 200 workers on three shared cores, `queue.host`, `partition.window` and `partition.state` had 6% of the samples.
Sockets had 20%, and the disk's threads 19%. So the core was not tuned further.

**Not done.** The room is not shared out by user. A batch is unpacked on its partition's shard, to cut it or to copy a dead letter. The random runs have no transactions, compaction, recoveries or restores: `QueueCrossingsTest` has one case of each.

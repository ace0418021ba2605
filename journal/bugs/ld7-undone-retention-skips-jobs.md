# LD7: An undone retention does not give a queue its jobs back

**Found by** a model, by reading 0.6.0.

**How it showed.** A retention was cut by mistake and undone. The stream had its messages again, but its queue delivered none. A reset brought them, with every job that had been accepted.

**Cause.** A window recorded expired jobs as finished, like accepted ones.

**Fix.** From level 8, a window also remembers the runs that expired undone, while the bucket may have them (`ExpiredJobs`). A take gets those that lie at or above the partition's start, before new jobs and within the limit of locks. So the undoing itself has no new step, and needs no queue to be reachable.

| option | why not |
|---|---|
| Make them available when the start goes back | Each available job is charged to the node's room, so a restored backlog would fill it. |
| Lower the count of expired jobs again | The shipped alert takes any fall of it for a reset, and would fire. |
| Join the nearest runs when there are too many | Accepted jobs would come again. |

**Test.** `QueueWaitsTest.anUndoneRetentionGivesAQueueItsJobsBack` and `onlyUnfinishedJobsComeBackAndTheyKeepToTheLimitOfLocks`.

**Cost.** 256 bytes of the queues' room for each run, and only with an archive. A window keeps its 500 longest runs. The jobs of any other stay counted as expired.

# UR10: A backlog that could not be read looked empty and new

A model found it, testing 0.6.0 on real processes with the bucket stopped.

| seen | cause | fix |
|---|---|---|
| Takes got 200 and no job. | The leader answered a failed or slow read as it does a full link: "ask again". | It answers `Unreadable`. A take that ends with no job then gets 503, and Kafka's worker an error that it logs. |
| The oldest job's age was 0. | It came only from the job's batch. | Until that is read, the archive's index gives the newest timestamp of the job's object. So the age may be too low, but it grows. |

Kafka's workers were not told either when a node's room for takes was full. They now get that error in the same way.

**Tests.** `QueueCrossingsTest.aTakeThatCannotReadItsJobsSaysSo`, `QueueTroubleTest.aTakeWhoseJobsAreInABucketThatIsAwayIsToldSo`, `aBacklogInABucketThatIsAwayDoesNotLookNew`.

**Cost.** An idle worker that gives up after some 503s now stops while a job is unreadable. A take that does not wait gets 503 if a read lasts over a second.

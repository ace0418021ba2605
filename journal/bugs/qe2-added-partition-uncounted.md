# QE2 and QU3: An added partition's jobs waited and expired uncounted

A model found QE2, testing 0.6.0 on real processes. QU3 was a known issue.

**Seen.** While the workers were stopped, 50 jobs in an added partition counted as 0 waiting, expired, and then counted as 0 expired. No alert could fire.

**Cause.** A partition's queue opened only at a take, and at the log's present start.

**Fix.** An opening is at the coordinator's start, and counts what has expired since. So a group at `earliest` now notes each partition's real start, and not 0.
`MissingQueues` opens what is missing with no worker. The leaders of a stream's first two partitions look once, and again when partitions are added, recovered or restored. It only reads the coordinator's notes, so it begins no group.
Working the counts out in `describe` would have been simpler, but the metrics and alerts would still have lacked them.

**Tests.** `QueueRoutesTest.anAddedPartitionsJobsAreCountedBeforeAWorkerTakes` and `jobsThatExpireBeforeTheirQueueOpensAreCountedButNotThoseFromBeforeTheGroup`.
**Cost:** the first take at `earliest` asks every leader, and waits 10 s for one that is away. That partition then begins at 0, and counts all that it had lost to retention as expired.

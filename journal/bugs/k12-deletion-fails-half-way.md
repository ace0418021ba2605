# K12: A queue's reset or deletion could fail half way

It was a stated limit. It is narrowed.

**Cause.** Each partition has its own part of a queue. The check before the change only asked the leaders, and a leader whose followers' disks are frozen still answers. So the other partitions changed, and that one did not.

**Fix.** Each partition first saves a change that does nothing. If one cannot, the call is refused with nothing changed.

**Left.** A partition can fail between that trial and the change. The caller is told that the outcome is unknown, and a repeat completes it. To close that takes a commit across partitions: each window would need a generation, and each take a check of it with the coordinator.

A reset also forgot the count of expired jobs, which no reset can bring back. It now keeps it.

**Tests.** `QueueTroubleTest.aDeletionThatFailsBringsNoAcceptedJobBack`, `QueuesTest.aResetKeepsTheCountOfExpiredJobs`. What is left is `aDeletionThatFailsAfterItsTrialBringsNoAcceptedJobBack`. **Cost:** one more commit and one more count in each partition.

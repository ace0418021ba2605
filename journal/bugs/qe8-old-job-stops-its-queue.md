# QE8 and RC6: While the bucket was away, one old job stopped its queue

Two models found it separately, testing 0.6.0 on real processes.

**Seen.** A job that only the bucket had was released, and the bucket failed. No new job was delivered, though all were on the disks.

**Cause.** A take always began with the first job to be delivered again, and ended if that could not be read.

**Fix.** A take goes on to new jobs once that read has lasted 200 ms. After a failure it goes on with the next released job, and comes back to the first when none has failed for a second.

**Test.** `QueueCrossingsTest.anOldJobThatTheBucketCannotGiveHoldsUpNoNewOne`.  **Cost:** a released job can still wait for the failing reads before it.

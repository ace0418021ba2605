# QX3: A released job that was slow to read never came again

A model found it on real processes, testing the fix of QE8. No release had it.

**Seen.** Reads took 0.4 s, and a worker needed 3 s for a job. It got only new jobs, for as long as there were any.

**Cause.** A take passes over a read that has lasted 200 ms, and what the read brings is dropped 2 s after the last take. So each take began the same read again.

**Fix.** After a read has succeeded too late, takes wait four times as long for the next. A delivery or a failure ends that. Keeping what was read would have let idle queues fill the cache.

**Test.** `QueueWaitsTest.aReleasedJobThatIsSlowToReadIsNotPassedOverForEver`. **Cost:** a slow job still lets a few new ones go first.

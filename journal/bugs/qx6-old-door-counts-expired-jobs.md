# QX6: During an upgrade, a new group began with expired jobs

A model found it on real processes, testing the fix of QU3 beside 0.6.0. No release had it.

**Seen.** A group's first take went through a node of 0.6.0, and the leader was newer. Every message that had been deleted before the group began counted as an expired job, on which the shipped rules alert.

**Cause.** 0.6.0 asks for the earliest job as offset 0. Since QU3's fix a leader counts what is gone from that offset on.

**Fix.** An opening says whether to count, in a field that 0.6.0 skips and never sends.

**Test.** `QueueWaitsTest.theLastReleasesOpeningAtTheEarliestCountsNoOlderMessageAsExpired`. **Cost:** none. If 0.6.0 decides the start and a newer node opens the queue, the count can still be too high.

# TS1: A majority waited for each partition's copy in turn

**Found by** a model, testing the fix of J7. It was in no release.

**How it showed.** A leader was cut off with an unsaved message in each of 667 partitions, and restarted while another node was down. With syncs of 5 ms the last partition took a write 7 s after the first, where 0.4.0 took 1.1 s.

**Cause.** Since J7 a follower waits until its discarded messages are durable. Each log's copy had two syncs of its own, on one thread. Recoveries set messages aside in the same way.

**Fix.** All waiting copies are written first. Then they are synced 16 at a time, and the folder once.

**Test.** `UnsavedTailsTest.majorityDoesNotWaitForEachPartitionsCopyInTurn`

# TH5: A follower's final point lacks saved messages

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A stream was deleted under load while the bucket failed for 2 s, and its leader restarted. `stream restore` lacked the last acknowledged message in 23 of 24 partitions.

**Cause.** A follower uploaded only what it knew to be committed.

**Fix.** A replica saves its whole log if it [would win an election](tp1-unsaved-tail-takes-offsets.md). The restore takes the final point with the highest last term, and then the highest index.

A node that restarted meanwhile used to drop its log, since its metadata no longer described the stream. It now notes the little that a final point needs, before its checkpoint (`DeletedReplicas`).
The restore also did without nodes that were down. It is now refused while a partition's old replicas have no majority up, unless the others are dead or removed.

A replica also used to give up once the bucket had failed for 90 s. It now waits for the grace. A restore does without a node that has lacked the bucket for 90 s as it does without one that is down, and waits if there are too many.

**Given up.** A replica whose disk is full goes at once. With a failing bucket there is no other place for its messages, and a deletion is how an operator frees the disk. To keep them would stop all other streams for one that was deleted.
`itHasItsLastMessagesThoughTheDisksWereFull` is expected to fail.

**Cost.** Messages whose outcome was unknown at the deletion can come back too, as after an election. While the bucket fails, a deleted stream's replicas keep their files and their memory.

**Test.** `DeletedStreamTest.itsFollowersSaveEvenTheMessageWhoseCommitTheyHadNotHeardOf`, `itHasItsLastMessagesThoughTheBucketFailedForMinutes`, `itsRestoreWaitsOnlyForAMajorityThatLacksTheBucket`, `itIsNotRestoredWithoutTheNodesThatHaveItsLastMessagesUnlessTheyAreDead` and `itsReplicasSaveItThoughAllRestartBeforeTheirUploads`.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug. A full disk can still take what the bucket lacks, and the restore then says so.

# PU3: A full bucket is never emptied

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Deleting a stream and cutting a retention freed nothing.

**Cause.** A failed write ended the trust in the bucket, which deletions needed.

**Fix.** Deleted streams go while only writes fail, if the marker, the signature and the metadata's version are right. So do the expired objects that the last point no longer names, which in a steady stream are a whole grace's worth.

**Cost.** None that was seen.

**What is left.** Objects that expire later stay, since the last point names them and no newer one can be written. A node that has started since the bucket filled up cannot sign, and deletes nothing. Nor does a leader that has written no point.

**Given up.** An attempt swept them all the same. The bucket emptied, but a cluster that was restored from it had a hole at its start (`EVERY_MESSAGE_HAS_A_PLACE`). A restore cannot tell that from a loss, and a full bucket takes no note that would say so.

**Test.** `LostBucketTest.deletingAStreamEmptiesAFullBucket` and `objectsThatHadExpiredBeforeTheBucketFilledUpLeaveIt`. `expiredObjectsLeaveAFullBucket` is expected to fail.

**Looked at again in 0.6.0,** after [hidden streams](../hidden-streams.md). An erased stream now leaves a full bucket at once, with no grace. Expired objects still stay, since the last point names them, and nothing new was built for that.

Three more designs lost on paper. None was built.

| design | why it fails |
|---|---|
| Each point has a token beside it. A node deletes the token before the expired objects, so a restore knows that the hole was meant. | A deletion is the only note that a full bucket takes, and so it looks the same as a loss. A lifecycle rule that took the token and the oldest objects would give a short stream with no warning. |
| Where all of a point's messages have expired, delete the point too. | The point also has the producers and the end offset, and the newest cut names it. No newer cut can be written. It frees nothing of a stream that has one message left. |
| Keep a ballast object, and delete it to write the points. | A new point first needs every waiting message uploaded, and all nodes' uploads take the room. It needs a third state of trust, in which only the last points are written again with later starts. That is the one that could work. |

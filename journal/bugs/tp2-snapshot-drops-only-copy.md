# TP2: A snapshot takes a full follower's only copy

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The bucket was lost, and only a full follower had the history. It installed a snapshot before it had uploaded that again.

**Cause.** [TC7's fix](tc7-full-follower-stays-full.md) went by the leader's index alone.

**Fix.** No leader lets a follower skip entries, and no full follower drops its messages for a snapshot, while its own check of the bucket is out of date or has found a hole.

**Cost.** Such a follower stays behind until it can use the bucket, or has room.

**Test.** `LostBucketTest.aFullFollowerKeepsTheOnlyCopyThoughItsLeaderOffersASnapshot`.

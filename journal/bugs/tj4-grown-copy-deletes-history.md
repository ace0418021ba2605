# TJ4: A new node lets a copy delete the original's history

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A fourth node joined a copy, whose first three then restarted. After a deletion there, the original read none of its 100 messages.

**Cause.** From reading: `BucketWatch.checkSite` compares no peers while the node has no controller. The new node has no signature, so it counts as at home, signs, and vouches for the others.

**Fix.** Open, and not yet tried. An unsigned node should compare all members' signatures, up or not, and a new peer should not vouch.

**Test.** `LostBucketTest.aCopyOfTheClusterLeavesTheBucketAloneThoughANodeJoinsIt`, a known bug.

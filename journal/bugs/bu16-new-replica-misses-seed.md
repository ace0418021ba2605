# BU16: A new replica of a restored stream reports lost data

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The status said for ten minutes that some messages could not be read.

**Cause.** The replica had looked for its seed, which had gone after the grace.

**Fix.** Once a leader fills the replica, what it missed is forgotten.

**Cost.** None that was seen.

**Test.** `LostBucketTest.aNewReplicaOfARestoredStreamDoesNotMissItsSeed`.

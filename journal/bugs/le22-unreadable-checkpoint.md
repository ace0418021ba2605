# LE22: One unreadable checkpoint stopped a start

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With a bad sector in `b.checkpoint`, the node did not start, though `a.checkpoint` was sound.

**Cause.** The unreadable copy may be the newer. A start from the older deletes what the newer refers to, so no later start may use the newer.

**Fix.** If the other copy and the log after it are whole, the start deletes the unreadable copy first. That is then the case of a missing copy. Otherwise it stops as before.

**Cost.** A start reads each copy once more.

**Test.** `ReadErrorTest.startGoesOnFromTheCopyOfTheCheckpointThatCanBeRead`.

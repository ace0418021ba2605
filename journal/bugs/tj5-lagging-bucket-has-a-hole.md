# TJ5: A bucket that is put back from a lagging replica has a hole

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The replica was one upload old. The status became healthy, and after a restore the stream could not be read past offset 1.

**Cause.** From reading: the old signature has the same process id, so no loss is noted. And `Reupload.firstMissing` checks only the oldest object.

**Fix.** Open, and not yet tried. It needs a counter in the signature, and a check of the newest objects.

**Test.** `LostBucketTest.aBucketThatIsPutBackFromALaggingReplicaGetsTheNewestObjectsAgain`, a known bug.

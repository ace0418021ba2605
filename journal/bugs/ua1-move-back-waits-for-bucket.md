# UA1: A replica that is moved away and back waits for a failing bucket

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The bucket began to answer 503, and a replica was moved away and, 5 s later, back. It stayed `joining` for 85 s, against 2 s in 0.4.0. When only listings failed, it was still stuck after 110 s, and joined once they worked. By the code, it would wait for the whole grace period.

**Cause.** Since b5c2e48b, a replica that is moved away [looks for holes](tv6-unnoticed-hole-is-not-mended.md) first. `Tiering.mayBeDeleted` asks only at the start whether the bucket is trusted, a failed listing does not end the look, and the old log blocks the node's new slot.

**Fix.** If its node has a new slot in the partition, a replica that knows of no hole goes once a call to the bucket has failed.

**Cost.** It then does not look for holes. One that knows of a hole still waits.

**Test.** `LeavingReplicaTest.aReplicaIsMovedAwayAndBackThoughTheBucketFails`.

# J27: A restore undoes a revocation that was done

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** A user whose deletion had been answered as done read from the restored cluster.

**Cause.** The metadata was stored every 15 s, and no answer waited for that.

**Fix.** A change to the accounts is stored at once, and its answer waits until the bucket has it.

**Cost.** A snapshot's upload for each such change. While the bucket fails the answer is "pending", after 8 s, though the change holds.

**The rest, fixed later.** Over Kafka's protocol only revocations waited, so a restore could lack a new user or a granted right. Those now wait for the bucket too, as over HTTP, but not for every node.
While the bucket fails they get `REQUEST_TIMED_OUT` after 8 s, with a message that the change holds. `GrantInBackupTest` shows it.
A connection takes one such request at a time, so a revocation behind three grants then took 25 s to hold. With a sound bucket in a local folder, a grant took about 50 ms.

**Test.** `SoundBackupTest.aRevocationIsDoneOnlyOnceARestoreWouldHaveIt`.

# BU17: A restore has a copy's messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After a copy of the cluster had used the bucket, a restore lacked all that the original saved later.

**Cause.** The copy's points had higher terms, and stayed the newest.

**Fix.** After its first point, a leader lists newer ones. If it then still commits an entry, they are no successor's, and it deletes them. A node that has noticed a copy goes on with no earlier chain.

Any other goes on with a chain only if the point has its log's digest, or the chain's last batch is in its log, byte for byte.

**Cost.** One listing for each partition at each election, and for a busy compacted one the download of its last copy. If that batch has been compacted since, the whole log is copied again.

**Test.** `LostBucketTest.aPointThatACopyOfTheClusterLeftHidesNoLaterOne` and `aChainThatACopyOfTheClusterLeftIsNotBuiltOn`.

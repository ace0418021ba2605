# J2: A copy of the cluster deletes its history

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** A stream was deleted in a copy, and the original then read none of its 100 messages.

**Cause.** While the original was down, a copy looked like the cluster itself.

**Fix.** A node's signature has its address. A node that has moved uses the bucket only once a peer is up that has not, or the operator has deleted the signatures.

**Cost.** One step after all addresses change at once. A single node that has moved waits 5 s.

**What is left.** A copy with the same addresses cannot be told from the cluster.

**Test.** `LostBucketTest.aClusterWhoseNodesHaveAllMovedLeavesTheBucketAloneUntilTheOperatorAgrees`.

# TV6: A replica leaves without looking for holes

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The bucket lost an object. Its stream was then moved, or was deleted just after it became compacted or had its uploads turned off. It could no longer be read.

**Cause.** [BU23's fix](bu23-replica-leaves-with-the-only-copy.md) covered those cases only if the hole was known.

**Fix.** Every replica that has archived messages looks for holes before it goes, unless its log has been compacted. It does so after a restart too, and waits for a failing bucket.

**Given up.** The wait has bounds: a full disk, the grace, and a [move back](ua1-move-back-waits-for-bucket.md). While the bucket fails, no replica can tell whether there is a hole. Without those bounds, every move would keep its files or its slot for as long as that lasts. `aReplicaThatIsMovedAwayMendsAHoleThoughTheBucketFailsForTheWholeGrace` is expected to fail.

**Cost.** A listing for each replica that is moved away, whose files stay until that has ended.

**Test.** `LostBucketTest.aReplicaThatIsMovedAwayLooksForHolesThatNobodyHasNoticed`, `aReplicaThatIsMovedAwayMendsAHoleThoughItRestartsFirst`, `aReplicaThatIsMovedAwayMendsAHoleThoughTheBucketFailsForMinutes` and `aDeletedStreamsReplicasMendItsHolesBeforeTheyGo`.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug.

# TV6: A replica leaves without looking for holes

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The bucket lost an object. Its stream was then moved, or was deleted just after it became compacted or had its uploads turned off. It could no longer be read.

**Cause.** [BU23's fix](bu23-replica-leaves-with-the-only-copy.md) covered those cases only if the hole was known.

**Fix.** Every replica that has archived messages looks for holes before it goes, unless the bucket is failing or its log has been compacted.

**What is left.** A replica that is moved away mends at once, but forgets that at a restart. `aReplicaThatIsMovedAwayMendsAHoleThoughItRestartsFirst` is expected to fail. No fix was tried.

**Cost.** A listing for each replica that is moved away, whose files stay until that has ended.

**Test.** `LostBucketTest.aReplicaThatIsMovedAwayLooksForHolesThatNobodyHasNoticed` and `aDeletedStreamsReplicasMendItsHolesBeforeTheyGo`.

# BU23: A replica that leaves takes the only copy of a lost object

**Found by** a model, by reading. The simulator showed it.

**How it showed.** The bucket lost objects whose messages a replica still had. That replica was moved away, or its stream was deleted and restored. The stream could then not be read past the hole.

**Cause.** The mending of holes ended with the replica's slot.

**Fix.** A deleted stream's replicas check their objects, and mend them, before they go. So does a replica that is [moved away](tv6-unnoticed-hole-is-not-mended.md). Both give up as [a final point does](th5-final-point-lacks-saved.md).

**Cost.** One more listing for each replica at a deletion. With holes, the files stay about a minute longer, and `stream restore` waits for that.

**Test.** `LostBucketTest.aDeletedStreamsReplicasMendItsHolesBeforeTheyGo` and `aReplicaThatIsMovedAwayFirstUploadsWhatOnlyItHas`.

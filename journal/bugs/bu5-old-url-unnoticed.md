# BU5: A node with the old URL goes unnoticed

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After a move it uploaded to the old folder, under a healthy status. With that folder deleted, 100 messages were gone.

**Cause.** Both folders had the marker.

**Fix.** A node degrades the status if the controller's writes do not appear in its bucket for a minute.

**Cost.** None that was seen.

**What is left.** The node goes on uploading there, since it may be the controller that is wrong. Copy the old folder again before you delete it.

**Test.** `SoundBackupTest.aBucketInWhichTheMetadataStandsStillIsReported`.

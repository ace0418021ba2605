# TC5: A returned stream fills the disks

**Found by** a tester, a model, after 0.4.0.

**How it showed.** History that only the bucket had room for came back in a returned stream, which stayed whole on its nodes.

**Cause.** Returned streams were backed up like Keelson's own, and not tiered.

**Fix.** They are tiered, so a full disk drops what is archived. From level 6 they also begin with their origin's local retention.

**Cost.** An append may have to read from the bucket.

**Test.** `RecoveredBackupTest.aReturnedStreamKeepsNoMoreOnItsNodesThanItsOrigin`.

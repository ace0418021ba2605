# BU19: Deleting a damaged point does not help if a cut names it

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The restore again said to delete it. A bucket that 0.4.0 had left naming a deleted point stopped it too.

**Cause.** A restore took only the cut's own point.

**Fix.** It takes the oldest later point, or else the newest earlier one, and names the streams whose transactions may thus be torn.

**Cost.** None that was seen.

**Test.** `SoundBackupTest.aCutWhosePointsHaveGoneIsRestoredFromTheNearestAndSaysSo`.

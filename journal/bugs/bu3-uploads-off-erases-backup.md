# BU3: Turning uploads off erases a compacted stream's backup

**Found by** a tester, a model, on 0.4.0.

**How it showed.** None of 100 messages was restored, and their copies were deleted.

**Cause.** The next point named no copies.

**Fix.** With uploads off, the last point is written again, and only its start moves.

**Cost.** A listing and a GET for each such point.

**Test.** `SoundBackupTest.aCompactedStreamKeepsItsBackupWhenUploadsAreTurnedOff`.

# RE5: The status names an object that is back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** It stayed degraded for ten minutes after an object had been away for 2 s.

**Cause.** Only time cleared the report.

**Fix.** Each check of the bucket, every 30 s, looks for the missing objects.

**Cost.** None that was seen.

**Test.** `LostBucketTest.theStatusRecoversOnceAMissingObjectIsBack`.

# SC1: The status said "all is well" while a replica was far behind

**Found by** a tester, which is a model.

**How it showed.** A restarted node was 386 MB behind while the status said that all was well. Another disk then turned slow, and publishes waited for seconds.

**Cause.** A voter counted as present if its link was up. The backlog was shown, but entered no verdict.

**Fix.** [A replica that is behind counts as missing](../true-health.md).

**Test.** `StopCheckTest.aNodeThatHasReturnedIsMissingUntilItHasCaughtUp`.

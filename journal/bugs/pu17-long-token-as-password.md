# PU17: A token of 6.5 KB got 431 as a Basic password

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The guide allows 7 KiB, wherever a password goes.

**Cause.** Headers were limited to 8 KiB, and Base64 adds a third.

**Fix.** The limit is 11 KiB.

**Cost.** None beyond the memory, which is charged as before.

**Test.** `SemanticsTest.longestTokenFitsAsABasicPassword`. The test of 431 now sends 12,000 bytes.

# TI5: A revoked token worked again five minutes before its date

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A token dated 320 s ahead was in use, was revoked by time, and worked again 25 s later.

**Cause.** TE3's fix believed a date or not by the time of each check.

**Fix.** A token that is dated over five minutes ahead is refused, so a revocation covers every token that was in use. Only a date after the token's end counts as none.

**Test.** `TokenSignInTest.tokenDatedFurtherAheadThanARevocationReachesIsRefused`.

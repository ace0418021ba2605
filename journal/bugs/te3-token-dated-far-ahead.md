# TE3: A token dated far ahead escaped a revocation by time

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A token with `iat` ten minutes ahead, or in milliseconds, went on working.

**Cause.** Only `nbf` was held to the five minutes of skew.

**Fix.** Such a date counts as none, which every revocation by time covers. Refusing the token would shut out fleets that work today.

That was not enough: see [TI5](ti5-revoked-token-returns.md).

**Test.** `TokenSignInTest.revocationByTimeCoversATokenWhoseDateCannotBeTrue`.

# LE4: An issuer's new key drops wills

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 26 of 30 wills were never published. Nor was the will of a token that had merely expired.

**Cause.** The keeper took a key that it had not fetched for a withdrawn one, and an expiry for a revocation.

**Fix.** Such a will waits for a fetch that began after the doubt arose. A credential's expiry no longer cancels a will that it had left.

**Cost.** The will waits for as long as the issuer is away.

**Test.** `MqttRightsTest.aWillWaitsUntilItsKeeperKnowsWhetherItsKeyIsNewOrWithdrawn` and `theWillOfATokenThatHasOnlyExpiredIsPublished`.

# GU11: A revocation by time missed a token from a fast clock

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A token made before `--issued-before now`, with `iat` two minutes ahead, went on working.

**Cause.** Sign-in allows an issuer five minutes of skew, and the revocation allowed none.

**Fix.** For tokens a revocation covers the same five minutes. Refusing only tokens whose `iat` is still in the future was considered: such a token would work again two minutes later.

**Cost.** Tokens issued in the five minutes after a revocation are refused too. `revocationCoversOnlyWhatItNames` now waits that long before it renews.

**What is left.** A certificate goes by its own start, since the guide promises that one made a second later works. One that its authority dated ahead must be revoked by its serial number. A certificate has no time of issue, so by its dates this one is an honest renewal. A second reader, a model, saw two fixes, both untried. Each gives certificates the five minutes too. One exempts those that `keelson secure` marks, and still misses that command on a fast clock. The other has a renewal carry the id of the revocation. `DeviceTrustTest.revocationByTimeCoversACertificateThatIsDatedAhead` is expected to fail.

**Test.** `TokenSignInTest.revocationByTimeCoversATokenWhoseIssuersClockIsAhead`.

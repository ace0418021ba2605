# GU11: A revocation by time missed a token from a fast clock

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A token made before `--issued-before now`, with `iat` two minutes ahead, went on working.

**Cause.** Sign-in allows an issuer five minutes of skew, and the revocation allowed none.

**Fix.** For tokens a revocation covers the same five minutes. Refusing only tokens whose `iat` is still in the future was considered: such a token would work again two minutes later.

**Cost.** Tokens issued in the five minutes after a revocation are refused too. `revocationCoversOnlyWhatItNames` now waits that long before it renews.

**Given up: certificates that are dated ahead.** A certificate has a start, and no time of issue. One that was made before a revocation and dated a minute after it has the same bytes as an honest renewal of that minute, and neither can be shown to a node earlier. The guide promises that the renewal works. So no rule in a node can refuse the one and admit the other.

| attempt | result |
|---|---|
| Give certificates the five minutes too. | Built. The stolen one was refused, and so was the renewal, for good: `DeviceTrustTest.revocationByTimeLeavesACertificateThatIsMadeAMinuteLater` failed. One that is dated six minutes ahead would still escape. Undone. |
| The same, but exempt those that `keelson secure` marks. | Not built. It shuts out every other authority's renewals, and the mark is also on what that command makes on a fast clock. |
| Have a renewal carry the revocation's id. | Not built. Every authority would have to change, and `keelson secure` runs without the cluster. |

Such a certificate must be revoked by its serial number.

**Since 0.6.0** the promise is no longer made. `--issued-before` is refused for a fleet with certificates, and `--starts-before` says what is compared. Both store the same key, so there is no new format, and stored revocations keep their effect.
In a fleet with both kinds, `--starts-before` covers the tokens too. A revocation for one kind alone would need a new key and a feature level.

**Tokens that are dated over five minutes ahead** are the same case. Sign-in refuses one until five minutes before its date, and from then on it has the bytes of an honest renewal.
To remember those that were refused as early catches only a thief who does not wait. Such a token must be revoked by its id, or its device by name.

**Test.** `TokenSignInTest.revocationByTimeCoversATokenWhoseIssuersClockIsAhead` and `DeviceRulesTest.timeOfIssueIsRefusedForCertificates…`.

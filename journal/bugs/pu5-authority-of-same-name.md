# PU5: An authority with an earlier one's name was ignored

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Certificates with no key identifier were all refused if an earlier authority had their issuer's name.

**Cause.** The first authority whose name fitted was taken.

**Fix.** Where names leave several keys, the signature decides. The choice depends only on the certificates, so a resumed session gets the authority that was verified.

**Cost.** In that case alone, signatures are checked once more after the handshake, on a loop.

**Test.** `DeviceTrustTest.authoritiesOfOneNameAreToldApartByTheirKeys`.

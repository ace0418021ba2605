# PU6: One odd key spoiled an issuer's set

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A set gained a key on a Brainpool curve as its signing key was replaced. The withdrawn key went on working, and the new one got 503.

**Cause.** The library parses a set whole or not at all.

**Fix.** Each member is parsed alone, and those that cannot be read are passed over (RFC 7517, section 5). Fetched sets and files share that code.

**Cost.** None.

**Test.** `TokenSignInTest.keyThatCannotBeReadDoesNotSpoilItsSet`.

# PU16: A token with white space was taken for a password

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A token with white space after its first brace worked as a bearer, but not over MQTT, Basic or PLAIN.

**Cause.** Tokens were told by beginning with `eyJ`.

**Fix.** A first part that decodes to an object with `alg` counts too.

**Cost.** None.

**Test.** `TokenSignInTest.tokenIsToldFromAPasswordWhateverWhiteSpaceItsHeaderHas`.

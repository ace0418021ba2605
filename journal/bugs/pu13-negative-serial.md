# PU13: A negative serial number could not be revoked

**Found by** a tester, a model, on 0.4.0.

**How it showed.** OpenSSL's spelling was refused. Without the minus, or as its bytes, the revocation was called done and missed.

**Cause.** The claim kept the sign, which the form could not express.

**Fix.** The form takes a minus, and a negative number matches all three spellings.

**Cost.** None.

**Test.** `DeviceRulesTest.negativeSerialNumberIsRevokedAsAnyToolPrintsIt`.

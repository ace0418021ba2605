# GU10: A name that begins with its fleet's could not be revoked

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The device `trucks:truck-7` of the fleet `trucks` signed in. Its name was refused in a revocation, and the advised one missed.

**Cause.** The form refused such names, so that nobody would give `FLEET:DEVICE` as logs show it, and miss.

**Fix.** A revocation covers both readings of such a name. Refusing these devices at sign-in would have shut out some that work today.

**Cost.** One more look-up when accounts change. If a fleet has both `a` and `trucks:a`, revoking `trucks:a` shuts out both, and `trucks:trucks:a` only the second.

**Test.** `DeviceRulesTest.revocationTakesANameAsItIsAndAsLogsShowIt`. It replaces the case that expected a refusal.

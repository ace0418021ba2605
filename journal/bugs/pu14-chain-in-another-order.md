# PU14: A chain in another order was refused

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A chain with its root first, its intermediates reversed or its own certificate twice failed the handshake.

**Cause.** The list was validated as sent.

**Fix.** The path is followed by name from the device's certificate, and the JDK validates that.

**Cost.** None.

**Test.** `DeviceTrustTest.chainMayComeInAnyOrderButEachLinkMustBeGenuine`.

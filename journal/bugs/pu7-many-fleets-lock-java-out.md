# PU7: 250 fleets locked out every Java client

**Found by** a tester, a model, on 0.4.0.

**How it showed.** `kafka-topics` and `keelson` failed their handshakes, though they use passwords.

**Cause.** Each handshake named all authorities, in more than the 32 KiB that Java takes.

**Fix.** Beyond 16 KiB the list is empty, which TLS takes for any authority.

**Cost.** With that many fleets, a client that holds several certificates gets no hint of which to show.

**Test.** `DeviceTrustTest.handshakeFitsAJavaClientHoweverManyAuthoritiesThereAre`.

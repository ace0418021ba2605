# PU8: A long certificate was loaded, and then no node could rejoin

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With a certificate of 18 KB, old links lasted, and a restarted node stayed out with no word of TLS.

**Cause.** A listener closes a handshake at 16 KiB, and nothing checked a certificate's size.

**Fix.** A chain of over 14 KiB is refused when it is read, so a running node keeps its last one and the status says so. A key that is encrypted or in PKCS #1 is now named as such, too.

**Cost.** None.

**Test.** `TlsTest.aNodeDoesNotLoadACertificateThatIsTooLongForItsPeers` and `aKeyInAnotherFormIsNamedAsSuch`.

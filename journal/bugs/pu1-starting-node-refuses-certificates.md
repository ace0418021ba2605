# PU1: A starting node refused good certificates for good

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Devices that reached a node just after its start got `0x87` or 401, and common clients never came back.

**Cause.** A handshake trusts the fleets known as it begins. A connection with no device was refused with no confirmation.

**Fix.** Such a refusal is final only once the metadata is confirmed, and the handshake went by the present authorities. Otherwise the client is told to try again, and its connection is closed. That also covers a cut-off node that has missed a new fleet. Routes of the cluster still ask for a password at once, so that a browser can sign in while the controller is down.

**Cost.** A request with no credential waits for a confirmation, as one with a wrong password does.

**Test.** `DeviceTrustTest.deviceWhoseHandshakeBeganBeforeTheNodeKnewItsFleetIsNotRefusedForGood`.

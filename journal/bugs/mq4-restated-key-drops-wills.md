# MQ4: A renewed authority or a restated key drops wills

**Found by** a model, by reading.

**How it showed.** In the simulator, a fleet's key was given again under another `kid`, and its device's will was never stored.

**Cause.** A will rested on the text of the authority or the key, so a new text revoked it.

**Fix.** From level 6 it rests on the public key, and for an authority on its subject too.

**Cost.** None. A will that was left at level 5 still rests on the text.

**Test.** `MqttRightsTest.aWillOutlivesTheRestatementOfItsKey` and `DeviceTrustTest.storedClaimOutlivesARenewalOfItsAuthorityButNotANamesake`.

# PU4: A renewed authority shut its fleet out

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A fleet had the old and the renewed certificate of one key, as the guide says. When the old one expired, every device was refused.

**Cause.** The first authority whose name fitted was taken, with its expiry. Fleets compared authorities by their text, so a second fleet could be given a renewal, and take the devices away from their revocations.

**Fix.** Within a fleet the latest expiry comes first. Two certificates with one subject and key are one authority, which only one fleet may have.

**Cost.** None.

**Test.** `DeviceTrustTest.renewedAuthorityOutlivesTheOldOne` and `renewedAuthorityCannotTakeItsDevicesToAnotherFleet`.

# TN3: A merge keeps a revoked key if its fleet has changed since the recovery

**Found by** a tester, a model.

**How it showed.** A recovery undid the removal of a stolen key. The operator added another key. After the merge, the stolen key's tokens still worked.

**Cause.** The two fleets were intersected only if this side had left its own alone.

**Fix.** They are intersected, as the guide said, unless what they share is the fleet as it was at the recovery. Then nobody has revoked anything.

**Cost.** If either side has removed a key, one that was added since the recovery goes too, and so does a fleet with no shared key. A history keeps only a hash of the fleet as it was, which cannot tell an added key from a revoked one.

**Test.** `HistoryTest.aFleetLosesARevokedAuthorityThoughItHasChangedSinceTheRecovery` and `aFleetToWhichBothSidesOnlyAddedLosesNothing`. Each fails without its half of the fix.

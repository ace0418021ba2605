# TN3: A merge keeps a revoked key if its fleet has changed since the recovery

**Found by** a tester, a model.

**How it showed.** A recovery undid the removal of a stolen key. The operator added another key. After the merge, the stolen key's tokens still worked.

**Cause.** The two fleets were intersected only if this side had left its own alone.

**Fix.** They are always intersected, as the guide said.

**Cost.** A key that was added since the recovery goes too, and so does a fleet with no shared key. A history keeps only a hash of the fleet as it was, which cannot tell an added key from a revoked one.

**Test.** `HistoryTest.aFleetLosesARevokedAuthorityThoughItHasChangedSinceTheRecovery`, which fails without the fix.

# TE8: A merge deletes a fleet to which a key had been added

**Found by** a tester, a model.

**How it showed.** Every device got 401, though both histories trusted its key.

**Cause.** A changed fleet was revoked whole, like a changed password.

**Fix.** The fleet keeps the authorities and keys that both sides trust.

**Test.** `HistoryTest.aFleetKeepsTheAuthoritiesThatBothSidesTrust`.

# TE5: A merge brings back the administrator's first password

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A returning node knew of a third password. After the merge only the first worked.

**Cause.** The merge revoked the second and only listed the third. With none stored, the one in the nodes' files counts.

**Fix.** A merge that would leave the administrator with no password takes the returning node's.

**Test.** `HistoryTest.theAdministratorGetsTheNewerPasswordAndIsNeverLeftWithNone`.

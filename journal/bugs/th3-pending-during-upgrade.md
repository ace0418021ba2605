# TH3: During an upgrade, changes to users are pending

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Half of them were answered so, with a healthy bucket.

**Cause.** [J27's fix](j27-restore-undoes-revocation.md) waits 8 s, and a controller of 0.4.0 stores every 15 s.

**Fix.** At first no answer waited for the bucket while a node of 0.4.0 was up, which traded a wait for a loss ([TU6](tu6-revocation-not-backed-up.md)). Now it waits 15 s longer.

**Cost.** During the upgrade, a revocation can take 15 s.

**Test.** `SoundBackupTest.aChangeToTheAccountsWaitsLongerForAControllerThatMayBeOfAnOlderRelease`.

# TH3: During an upgrade, changes to users are pending

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Half of them were answered so, with a healthy bucket.

**Cause.** [J27's fix](j27-restore-undoes-revocation.md) waits 8 s, and a controller of 0.4.0 stores every 15 s.

**Fix.** No answer waits for the bucket while a node of 0.4.0 is up.

**Cost.** None that was seen.

**Test.** `SoundBackupTest.aChangeToTheAccountsDoesNotWaitForAControllerThatMayBeOfAnOlderRelease`.

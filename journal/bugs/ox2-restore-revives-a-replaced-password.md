# OX2: A restore revived the administrator's replaced password

**Found by** a model that tested the fixes of 0.6.0's bugs on real processes.

**How it showed.** The first password had been replaced under 0.6.0. After the upgrade, a restore with the same security folder let the replaced one in again, and refused the present one. 0.6.0 did not.

**Cause.** The fix of [TL2](tl2-restore-revives-the-old-administrator.md) took a backup that does not say which password was replaced for one of another folder.

**Fix.** A stored password is left out only if the folder is known to be another. The raise to level 8 notes the folder for a password that was changed before.

**Test.** `RestoreTest.soIsOneThatWasChangedBelowLevelEight`.

**Cost.** A backup from below level 8 brings its administrator's password onto nodes with new secrets too, as in 0.6.0.

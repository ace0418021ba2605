# TL2: A restore locked the new administrator's password out

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** The administrator's password had been changed once, and the new nodes had new secrets. After the restore their password was refused, and the lost cluster's worked.

**Cause.** A changed password is stored like any user's, overrides `admin.scram`, and was restored.

**Fix.** With such a change the controller stores which `admin.scram` it has replaced, by a digest of that file's salt. A restore brings the password back only onto nodes with the same file.
Never to restore it would revive a replaced password wherever the old secrets are used again.

**Test.** `RestoreTest.theAdministratorsChangedPasswordIsRestoredOnlyOntoNodesWithTheSameFirstOne`.

**Cost.** One value, from level 8. For backups from below that level, see [OX2](ox2-restore-revives-a-replaced-password.md).

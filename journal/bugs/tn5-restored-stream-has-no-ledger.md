# TN5: Appended messages return again after `stream restore`

**Found by** a tester, a model.

**How it showed.** Lost messages were appended, and the stream was deleted and restored. After its next recovery they were returned again, and a second append doubled them.

**Cause.** The deletion removed the ledgers, but the set-aside files stayed.

**Fix.** With an archive, a deleted stream's ledgers stay. If an append was under way they still go, since the backup may lack what they record, and that append can double messages.

**Cost.** Up to 256 KiB of metadata, beside the last deleted stream's ledgers.

**Test.** `RecoveredBackupTest.whatWasAppendedDoesNotReturnAgainAfterADeletionIsUndone`.

# UD3: The status is healthy before a cut names late uploads

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** A lost bucket was filled again, and the status said healthy. For up to 40 s more, a restore gave a stream with transactions no messages.

**Cause.** The controller's leader went by the age of the last cut that it had stored, though the bucket had lost that.

**Fix.** After a loss it looks for its cut. If that is gone, it makes another at once, and reports the backup as behind until then.

**What is left.** A partition's backlog still ends with its point, and not with the cut that names it. That shows for a few seconds with a new leader and a new bucket, and by the code for up to 40 s when a stream's uploads are turned on. No fix was tried.

**Test.** `SoundBackupTest.aLostBucketIsNotHealthyAgainBeforeItHasACut`. `aNewBucketIsNotHealthyBeforeItHasACut` is expected to fail.

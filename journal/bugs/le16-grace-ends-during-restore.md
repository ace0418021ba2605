# LE16: The grace ends during a restore

**Found by** a tester, a model, on 0.4.0.

**How it showed.** `stream restore` succeeded, and its partition never got a leader.

**Cause.** The folder was emptied between the restore's plan and its commit.

**Fix.** A restore writes its seeds and then checks the stream's record. The collector deletes the record and then looks for seeds, and leaves a folder that has a new one.

**Cost.** A folder with a seed is emptied one period later.

**Test.** `DeletedStreamTest.aRestoreThatCommitsAsTheGraceEndsKeepsItsSeed`.

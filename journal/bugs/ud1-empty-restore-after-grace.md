# UD1: After the grace, `stream restore` brings back an empty stream

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** A deleted stream's first partition had never had a message. After its grace, the command succeeded with no messages, and said that they had not reached the archive.

**Cause.** The stream's record in `deleted/` was removed only when its first partition's folder was due. An empty partition has no folder.

**Fix.** A record goes when any of its partitions is due.

**Cost.** Each record is read once in a period of grace.

**Test.** `DeletedStreamTest.itIsForgottenAfterItsGraceThoughItsFirstPartitionWasEmpty`.

# BU2: A size limit counts values that compaction has replaced

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A stream of 12 KB lost its 100 older keys under a limit of 5 MB.

**Cause.** The limit counted the objects that had been uploaded before the compaction.

**Fix.** The objects' sizes do not count while the log has compacted messages.

**Cost.** Such a stream can keep more than its limit in the bucket.

**Test.** `SoundBackupTest.aSizeLimitDoesNotCountValuesThatCompactionHasReplaced`.

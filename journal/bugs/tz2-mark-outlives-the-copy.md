# TZ2: The status claims the old folder for a stream that was copied

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A restored cluster deleted a stream before it was copied, restored it, copied it and deleted it again. The status was degraded for a grace or two.

**Cause.** The mark of [TU4](tu4-deleted-before-it-was-copied.md) was looked at only once in each grace.

**Fix.** Each node marks the first partition that it knows to be uncopied, and that partition's leader removes the mark once it is copied. To remove marks at the restore would miss a deletion that comes before the new replicas have started.

**Cost.** Up to one mark for each node, in place of one for the stream.

**Test.** `RestoreTest.aStreamThatIsDeletedAgainNeedsTheBackupOnlyIfItIsStillUncopied`.

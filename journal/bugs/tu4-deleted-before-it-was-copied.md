# TU4: The status releases a backup that a deleted stream still needs

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A restored cluster's stream was deleted while its history was being copied. The status became healthy, and the old folder was deleted. `stream restore` then gave a stream that could not be read.

**Cause.** Only live replicas said that they needed the old folder.

**Fix.** Such a deletion leaves a mark in the metadata. The status goes on naming the old folder until the stream is restored and copied, or its grace is over. To finish the copy instead would keep the deleted replicas for hours, and would miss those that had no seed yet.

**Cost.** The status is degraded for one to two periods of grace after such a deletion.

**Test.** `RestoreTest.theBackupIsNeededWhileAStreamThatWasDeletedUncopiedCanComeBack`.

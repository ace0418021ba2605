# OT5: A restored cluster was healthy before it had a backup

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** The status said "all is well" for about 2 s before the cluster's own folder had any metadata. The old folder was deleted then, as the guide allows, and a second restore found no backup.

**Cause.** `MetadataBackup` reports nothing during a restore. It reported again only after its first upload, and no report counts as a sound backup.

**Fix.** It reports at each change of the metadata, so the change that ends a restore makes the backup overdue.

**Test.** `RestoreTest.aRestoredClusterIsBehindUntilItsOwnFolderHasItsMetadata`.

**Cost.** The status is degraded for those seconds.

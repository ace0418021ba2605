# TN7: A backup is restored into a cluster of a lower level

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One of three empty nodes had 0.4.0. A backup of level 6 was restored at level 5, and that node refused a read from offset 0.

**Cause.** The backup's level was compared with the release of one node, and not with the new cluster's level.

**Fix.** The restore first raises the level to that of the backup, and says that it waits if a node cannot follow.

**Test.** `RestoreTest.aRestoreWaitsUntilEveryNodeCanReadItsBackup`.

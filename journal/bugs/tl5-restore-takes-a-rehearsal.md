# TL5: A restore took a rehearsal's folder without asking

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** After a disaster the restore was tried on one node, where a stream was erased. The real restore, from the same URL, then lacked that stream, and gave the other one replica.

**Cause.** `Backup.find` passed over a cluster that had ended before another was restored from it. That is true of every rehearsal after a disaster.

**Fix.** Nothing tells a rehearsal from a real restore, so the command lists all folders whenever there are several, as the guide said. The list says which was restored from which.
To take the successor only if it has all its parent's streams would still take a rehearsal's test messages.

**Test.** `RestoreTest.aRehearsalsFolderIsNotTakenInPlaceOfTheRealOne`.

**Cost.** A second restore must name its folder, unless the first cluster's has been deleted.

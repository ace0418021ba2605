# UF1: A restored cluster never finishes copying its backup

**Found by** the simulator, in 3 of 200 runs with restores. It was not shown on real processes.

**How it showed.** A partition needed the old cluster's folder for good, so the status stayed degraded. Nothing was lost.

**Cause.** Objects are found through the heads of later ones. If the copying outlasts the retention and the grace, the new cluster deletes its own expired objects, and with them the way to the inherited ones. [BU18's fix](bu18-blip-drops-expired-history.md) gives those up only if the old bucket lacks them.

**Fix.** The copying passes over all that lies below the offset up to which the cluster deletes its own objects.

**Test.** `RestoreTest.theCopyingEndsThoughWhatIsLeftHasExpiredAndBeenCollected`.

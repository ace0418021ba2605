# L14: Copies that were set aside cannot repair the survivor

**How it showed.** The survivor had one damaged sector. The two replicas that returned had good copies, but could not be cut, and were set aside whole. Reads stopped at the damage for good.

**Cause.** A repair was served only from a live replica.

**Fix.** A node that cannot supply an entry from its replica looks in the files that it has set aside. The caller takes an entry only if its own log has that term at that index, which by Raft's log matching makes it the same entry,
whatever history the file is of.

To keep the old replica alive until the new ones vote was not taken: the new replica needs its place, and cannot be filled while the survivor is damaged.

**Test.** `LastCopyTest.replicasThatAreSetAsideWholeRepairTheSurvivor`.

**Cost.** Such a request steps through a file's headers on the maintenance thread. Compacted data has no terms, so it is not repaired from these files.

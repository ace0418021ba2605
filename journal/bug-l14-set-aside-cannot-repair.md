# L14: Copies that were set aside cannot repair the survivor

**How it showed.** The survivor had one damaged sector. The two replicas that returned had good copies, but could not be cut, and were set aside whole. Reads stopped at the damage for good.

**Cause.** A repair was served only from a live replica.

**Fix.** A node that cannot supply an entry from its replica looks in the files that it has set aside. The caller takes an entry only if its own log has that term at that index, which by Raft's log matching makes it the same entry.
Only entries up to the end of the survivor's log are offered. An overruled node brings its term ceiling along, so a later entry can have the index and the term of a rival's.

To keep the old replica alive until the new ones vote was not taken: the new replica needs its place, and cannot be filled while the survivor is damaged.

**Test.** `LastCopyTest.replicasThatAreSetAsideWholeRepairTheSurvivor` and `entriesThatWereGivenUpAreNotOfferedForARepair`.

**Cost.** Such a request steps through a file's headers on the maintenance thread.

**Still open.** Compacted data is not repaired from these files. It has no terms, so nothing shows that it is of the survivor's log. It may also lack a value that only a lost message had replaced, and then an older value of that key would be served as the latest.
Reads stop at the damage with an error, and the messages stay in the files. `replicasThatHaveCompactedBeyondTheRecoveryRepairTheSurvivor` shows it, and is expected to fail.

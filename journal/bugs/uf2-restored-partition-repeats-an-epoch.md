# UF2: A restored partition uses a leader epoch again

**Found by** the simulator, in 1 of 1,000 runs with restores. It was not shown on real processes.

**How it showed.** All nodes lost power 50 ms after two replicas had installed their seed. The partition's next leader had epoch 2, as one in the old cluster had.

**Cause.** `Replica.leaderEntryPayload` takes the lowest epoch from the assignment. A node saves a new log at once, and its copy of the metadata up to 2 s later. A trace showed leaders that were elected with no assignment. Killing the processes is enough.

**Fix.** A replica with no assignment votes, but does not campaign. The controller's replicas are exempt, since the metadata comes from them.
The first idea was to put the lowest epoch into the seed. But the assignment also has the offset at which a restored partition resumes, and the lowest epoch of a name that was used before.

**Cost.** If all of a new partition's nodes are killed within 2 s of its creation, it waits for a node that has the metadata.

**Test.** `RestoredEpochTest`, which took three tries to fail. On three nodes every replica is beside the controller's log, and gets the metadata before it could campaign. The seed that found the bug passes on 0.5.0 with this one change.

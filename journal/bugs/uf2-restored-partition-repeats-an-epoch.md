# UF2: A restored partition uses a leader epoch again

**Found by** the simulator, in 1 of 1,000 runs with restores. It was not shown on real processes.

**How it showed.** All nodes lost power 50 ms after two replicas had installed their seed. The partition's next leader had epoch 2, as one in the old cluster had.

**Cause,** by reading. `Replica.leaderEntryPayload` takes the lowest epoch from the assignment. A replica whose log was saved before its node's metadata can lead without one.

**Not tried.** Put the lowest epoch into the seed's state.

**Test.** `ArchiveRunTest.aRestoredPartitionUsesNoEpochAgainThoughAllNodesLosePowerAtOnce` is expected to fail.

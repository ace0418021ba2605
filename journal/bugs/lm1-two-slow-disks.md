# LM1, LM2: Two slow disks are hidden late, and so is one with many replicas

**Found by** a model that tested 0.6.0 at its limits.

**How it showed.** With 2,000 busy streams, publishes waited 18 to 29 s for two disks of 2 s, where the promise was 15. With 10,000 replicas on a slow node, a second fault after 15 s was not hidden.

**Cause.** A stalled disk's log ran out of files, and each sync waited for several more to make some. A new leader committed once before it began a swap. The controller ordered at most 384 spares a second.

**Fix.** [The decision](../time-to-hide.md) has the timeline and each change.

**Test.** `SpareSpeedTest.twoSlowDisksUnderABacklogAreHiddenInTime`, `deadNodeBesideASlowDiskIsHiddenInTime` and `badNodeLosesAllItsVotesInTime`, `BusyStoreTest.entryOnAStalledDiskWaitsForOneSyncAndAHalf`, and `SpareRulesTest.newLeaderBeginsASwapBeforeItsFirstCommitAndMovesNoMajority`.

**Cost.** One more disk thread, and sparse files after a stall. A node with over 1,344 replicas gets its spares in a shorter burst. Rosters reach other nodes up to 40 ms later for each hop.

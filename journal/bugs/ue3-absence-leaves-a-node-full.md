# UE3: An absence can leave a node full

**Found by** a tester, which is a model, after 0.4.0. It is open.

**How it showed.** Among 5,001 partitions, a stream with a size limit turned over and changed its leader 47 times while one node was stopped. That node then kept 450 MB of `*.discarded-*` files, in 3 of 3 runs.
In one of them it stayed full until the run ended, 115 s later. With a second node stopped, a publish got 507. The status did not name the files.

**Cause.** A leader remembers 200,000 epochs divided by its node's replicas, from 8 to 1,000 for each partition. Once it has forgotten an absent replica's epoch, its snapshot cannot show that it had that replica's messages, so the replica [keeps its whole log](../discarded-messages.md).
The copy expires by age alone, so a stream with a size limit can take twice its room for up to a week. A full disk used to delete large copies, but [that could lose a saved message](j7-discarded-copy-is-lost.md). This is the cost of that fix, which stays, since the loss was worse.

**Fix.** None was tried. A leader could keep the epochs that an absent replica still needs, and the status could name the files.

**Test.** `RestartRuleTest.replicaThatOnlyMissedManyElectionsKeepsNoCopyOfItsLog` is expected to fail. It shows the needless copy, and `lastCopyOfASavedMessageIsKeptOnAFullDiskThoughItsFileIsLarge` shows that a full disk keeps one.

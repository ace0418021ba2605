# CM1, LS1: One node comes to lead everything

**Found by** a model, on three machines with capped disks (CM1) and on four local nodes (LS1).

**How it showed.** Beside a slow disk, a sound node on a full network was found sick, and publishes waited 10 s for the third. After a drain, two nodes with noisy fsyncs led nothing.

**Cause.** A node stood back whenever it was worse than its peers. Nothing asked who would be left to lead.

**Fix.** It stands back for noise [only while two nodes that share its partitions are fit](../needed-nodes.md). A busy one then bears a mildly slow disk too.

**Test.** `NeededNodeTest`, and `NoisyDiskTest.calmNodeThatIsDrainedKeepsNoNoisyOneOut`.

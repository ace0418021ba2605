# J60: A recovery of the controller holds up a large cluster

**Found by** a model, by reading, and then shown on real processes.

**How it showed.** Three nodes with 30,000 partitions each shared three cores. A healthy stream's longest publish took 17 ms before the recovery, and 1.9 s during it. Nothing was lost.

**Cause.** The recovery gives every placement a new version. Each node takes that in one cycle of its control loop, and stands still for about a second, which ends its links. Its shards then get two tasks for each replica at once.

**Fix.** **Tried, and undone.** The shards got their assignments 64 at a time, and no fence for a replica that kept its slot. The wait was still 1.9 s, since the control loop stood still as before.
Another try must spread every listener of the metadata over several cycles, and still fence each given-up replica before the node acts on the new history.

**Test.** `StallDuringRecoveryTest.aRecoveryOfTheControllerHoldsUpNoOtherStreamThoughThereAreManyPartitions` is expected to fail. The simulator charges for tasks and bytes, and not for a long task, so check a fix on real processes too.

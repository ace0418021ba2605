# K21, K36: Leaders move with no fault

**Found by** models, on 120 shared machines and at the peak on three nodes.

**How it showed.** About 950 leaders moved needlessly in five minutes. At 350,000 messages a second a sound node handed off its partitions.

**Cause.** A starved node took its partitions back in each lull, and handed them to nodes as starved as itself. At the peak the load made a sound disk's writes take 86 to 279 ms, and it was found slow.

**Fix.** A starved node [stands by](../standing-by.md), and a loaded one bears fsyncs of up to 200 ms.

**Cost.** On noisy hosts leaders stay uneven for up to 21 minutes, and a mildly sick node keeps the partitions whose followers both stand by. A node that stands by serves no reads as a follower.

**What is left.** The aim of 100 moves is missed: the model has 130, and [120 machines had about 830](../fleet-of-0.7.0.md#the-moves), which shows no gain. An overload that takes writes past 200 ms, or uses up the memory, still moves leaders.

**Test.** `StandByTest`, and `NeededNodeTest.loadedNodeLeavesOnlyForAPlainlySlowDisk`.

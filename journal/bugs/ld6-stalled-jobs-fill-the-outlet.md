# LD6: Large jobs in a stalled partition stopped other partitions' takes

A model found it, testing 0.6.0 on real processes.

**Cause.** Jobs whose locks await their commit count against the `Outlet` to the asking node, which a shard's partitions share. A partition that committed nothing kept it full.

**Fix.** When a quick partition finds no room, jobs that have waited for half a second are dropped from the outlet. Their locks are given back once they commit, and use up no delivery. Until then their queue locks no more for other nodes.

| not chosen | why |
|---|---|
| a share for each partition | One job can be larger than the whole outlet. When many stalled partitions resume, their jobs would close the link. |
| let any partition displace old jobs | With all disks slow, each would displace the others', and none would arrive. |

**Test.** `QueuesTest.largeJobsInAStalledPartitionStopNoOtherPartitionsTakes`. **Cost:** a sound partition's take can still wait for half a second, and displaced jobs are locked twice.

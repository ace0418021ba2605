# K11: A group at `latest` read a leaderless partition from its start

It was a stated limit, from [QU2's fix](qu2-late-opening-goes-by-timestamps.md). It is mended unless no replica is up.

**Cause.** Only the leader was asked where a partition ends. After 10 s the group began at its first message, since any guess could skip a job.

**Fix.** The partition's other replicas are asked how far they know it to be saved. That is no guess: all below is older than the first take's answer. A replica that lags gives the jobs that it lacks again. It needs wire version 8.

With `by_duration` they are asked for their first batch of that age, or else their end (`aGroupThatBeginsByAgeWhileAPartitionHasNoMajorityGetsOnlyItsYoungJobs`).

**Left.** With every replica out of reach, the partition is still read from its start. In one history its last job was saved before the group began, and the replicas then went down.
In another they were only cut off from the other nodes, saved that job after the group began, and then went down. Only wall clocks tell these apart, and a wrong one would skip a job.

| not chosen | why |
|---|---|
| answer no take until the partition is back | One dead partition stops a new group. Its publishers also come back quicker than its workers, so their first jobs would be skipped. |
| the end of the last known leader epoch | That leader may be cut off from this node, and still be saving jobs. A lone replica keeps its epoch. |
| the log's `Ages` | They are safe, but go by segments and by a clock that stops with the node. A quiet stream would still be read whole. |

**Tests.** `ShareApisTest.aGroupThatBeginsWhileAPartitionHasNoMajorityGetsNoOldJobsAndSkipsNoNewOne`. What is left is `aPartitionWhoseReplicasAreAllDownWhileItsGroupBeginsGivesNoOldJobs`, marked as a known bug.

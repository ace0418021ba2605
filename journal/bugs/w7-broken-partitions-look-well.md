# W7: Kafka's tools are told that broken partitions are well

**Found by** the outside audit.

**How it showed.** `kafka-topics --under-replicated-partitions` was empty while a replica that had lost its disk was being copied. `--unavailable-partitions` was empty with two replicas of three down.

**Cause.** Metadata called every replica in sync whose node was up, and named any live replica as leader.

**Fix.** A leader announces by gossip which replicas have no vote, are out of touch, or have lagged for 2 s. Each stays listed until it has caught up. Metadata leaves those out of the in-sync replicas,
and names no leader when no majority is up.

**Test.** `ReplicasBehindTest`, `UnconfirmedAnswersTest.replicaThatIsUpButBehindIsNotInSync` and `partitionWithoutAMajorityHasNoLeader`.

**Cost.** An `ignorable` field in a leader's announcement, and two more announcements for each partition when a node leaves and returns. An earlier release neither sends it nor passes it on.
It is a report, and not confirmed: a new leader takes up to 2 s to find a replica that lags.

**It came back with spares,** before their release, and the audit's script showed it. A spare and the replica that it had replaced counted as two votes, so with both other voters dead Metadata named a leader.
Metadata now counts votes by the leader's last report. `UnconfirmedAnswersTest.replicaThatASpareHasReplacedMakesNoMajority`.

**That fix was a guess,** and the script passed once and failed once. A report did not say which of two replicas that are behind had the vote. It now names the voters, and both sets during a swap.
`Placement.hasMajority` reads that for Metadata and for the controller. `replacedReplicaMakesNoMajorityThoughADeadVoterIsBehindToo`.
A node of 0.6.0 passes the report on without the voters, and any replica is then taken to vote. A leader does not answer such an echo, or the two would announce for ever.

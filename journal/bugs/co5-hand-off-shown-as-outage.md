# CO5: A hand-off was shown as partitions with no leader

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With one slow disk, no election and no failed publish, descriptions said `no_leader`, and the status sometimes `unavailable`.

**Cause.** Nodes answered from reports of different ages, so neither the old leader nor the new one claimed a partition.

**Fix.** A node makes a new report if it has begun to lead a partition that is asked for. What nobody claims is asked for three more times, if its majority is up. The status counts a replica as leaderless only after half a second, or if its leader is down.

**Cost.** A description of a partition that has a majority and no leader takes up to a second longer. The status does not show an election of under half a second.

**Test.** `FeltStatusTest.handOffsAreNotShownAsPartitionsWithNoLeader`.

# US4: A drain fires the alert for lost leaders

**Found by** a model that tried 0.5.0 as a user.

**Cause.** A leader does not speak to a replica that it has removed, or has yet to add. Those counted as having no leader.

**Fix.** Such a replica counts only if gossip names no other leader that is up. To count none of them would be simpler, but would silence the alert when they are all that is left of a partition.

**Test.** `StatusTest.aDrainIsNotReportedAsALossOfLeaders` and `aNewReplicaThatAloneIsLeftReportsTheLossOfItsLeader`.

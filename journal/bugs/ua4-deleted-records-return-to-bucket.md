# UA4: Deleted records return to the bucket

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A node was cut off, its replica was moved away, and records were deleted and swept from the bucket. When the link healed, the node uploaded them again. They were still there ten grace periods later. Readers did not see them. In the simulator, it also shows if the node was down instead of cut off.

**Cause.** Since b5c2e48b and e7274877, a replica that is moved away [mends holes](tv6-unnoticed-hole-is-not-mended.md) at once. `FinalPoint.onlyMend` goes by the replica's stale start offset, so it takes swept objects for lost ones. By the code, only the leader's next whole sweep removes them, within 24 periods.

**Fix.** A leaving replica first reads the newest restore point. If that is ahead of its own state, it mends nothing below the point's start. No leader sweeps above that. A deleted stream's replicas had the same mistake.

**Cost.** One more listing and one read.

**Test.** `LeavingReplicaTest.aReplicaThatWasCutOffAndMovedAwayUploadsNoDeletedRecords`.

# TL1: `keelson recover` gives up a restored stream that is only being downloaded

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A restored compacted stream had no leader while it was downloaded. The plan called its loss certain, and once that was confirmed the stream had 0 of 1,000 messages.

**Cause.** A log that lacks its compacted data is not whole, so the plan found no survivor, and began the partition again with no seed.

**Fix.** A restored partition with no whole log is left alone, and the plan says that it is being downloaded. No node can tell a slow bucket from one that has lost the objects, so an operator who names the very partition can still give it up.

**Test.** `RestoreTest.aRecoveryLeavesAloneAPartitionThatIsStillBeingDownloaded`.

**Cost.** A plan's `skipped` has the new reason `downloading`. The status still does not say how far a download is.

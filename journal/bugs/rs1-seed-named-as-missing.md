# RS1: After a restore and a recovery, the status names a missing object that nothing needs

**Found by** `bin/chaos`, on 0.6.0, and again with `--nodes 3 --faults RESTORE,RECOVERY`.

**How it showed.** The status was degraded for ten minutes, and named a `copy-*` of the old cluster's folder, which had rightly been deleted.

**Cause.** An empty replica of a restored partition with no leader looks for its seed, and reports the copies that it cannot find. It takes the report back once a leader has filled it. A recovery deletes that replica instead, and its successor knew nothing of the report.

**Fix.** A replica also takes the report back when it is deleted.

**Wrong guess.** Thirty-two scripted variants did not show it. Their grace was short, so the seed itself had gone, and no replica got as far as the copies.

**Test.** `LostBucketTest.aRecoveryAfterARestoreLeavesNoObjectNamedAsMissing`.

**Cost.** None.

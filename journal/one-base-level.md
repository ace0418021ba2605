# Running only at level 6 or above

## The problem

0.5.0 ran beside 0.3.0 and 0.4.0, and at levels 4, 5 and 6. That took 27 features, checked at 53 places, and 12 thresholds of wire versions.
Each had a second branch that the simulator's random runs never took, since they found clusters at the highest level. Twelve known issues named an old release or level.

## The options

| option | gain | cost |
|---|---|---|
| keep every level | an upgrade rolls from 0.3.0 | the above, growing with each release |
| stop all nodes for every upgrade | no gate at all | a service that must not stop does, at each release |
| **roll only from the previous release at its highest level** | gates only for the newest level | an older cluster stops once, or goes through 0.5.0 |

## What the migration must not do

It used to end at level 4, and `isMigrating` stood for two things. With the end at level 6, three steps would have been wrong for a cluster of level 4 or 5:

- granting cleanup to every partition, which stands in for grants that only levels 1 to 3 lack;
- recording a pause of cleanup for an old recovery;
- comparing logs by the rule that lets a tie expire messages.

So those ask `Migration.isFromBeforeGrants`. The other way round, two features of level 5 were never on during a migration, and now would have been.
A set-aside file could have been judged against a stream whose start the replicas had yet to agree on, and a partition with a hole could have been uploaded.
Both wait for `Migration.holdsUpCopies`. This was found by reading, and neither was seen to fail.

Raising to 5 or 6 rewrote nothing, so the migration has no more to do. What those levels fix when a stream is made, such as linked producer keys, stays as it was in old streams.
The tests make such data with `Stories.unlinkProducerKeys` and `WatchedLog.compactAsAtLevelFive`.

## The way back

The old writers of checkpoints and of the metadata's notes are gone. So the first start marks a folder's checkpoint as of level 5, and 0.2.0 and 0.3.0 then refuse the folder.
Keeping their way back would have kept about 40 lines, and two layouts in every test of the store. 0.4.0 and 0.5.0 can still take the folder back until every node has started.

Nothing can write a checkpoint from below level 5 any more, so the fuzzer makes one from a newer one (`OldCheckpoints`). The fixtures of levels 1 to 4 have real ones.

## A test that had passed by luck

`KeyedPublishTest.replicaThatReturnsAfterARecoveryBelievesInNoLostNumber` let two given-up nodes back at the same moment. With its stream made 5 s later, they met each other first,
and committed in the old history, which the checker reports. That is the limit J3: on 0.5.0 the old test fails in the same way with 2 of 20 seeds. The test now lets one back first.

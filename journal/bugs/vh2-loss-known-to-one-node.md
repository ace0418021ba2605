# VH2: A loss of the bucket is known to one node only

**Found by** a tester, which is a model, before 0.6.0. It was not new.

**How it showed.** A folder was emptied. Node 3 said so 8 s later, and the marker was put back at once. A second later the status was healthy, but a restore from a copy found "no backup of a cluster".

**Cause.** Each node finds a loss at its own next check or upload, and counts its own losses. Node 3 uploaded its part again. The controller's leader had yet to look, so the metadata was still missing.

**Fix.** From level 7 the finder asks every node that is up, once a second, whether it has checked since. One that has not does so at once. Until all have, the finder counts its own backup as overdue (`LossChecks`).
The question carries the loss's age, so nobody keeps state for it and no clocks are compared. In the simulator that takes 2 s.

| option | why not |
|---|---|
| Stay degraded for one period of checks, and tell nobody | A false alarm, from an object that was rightly deleted, would degrade the status for 30 s in plain use. |
| Have every node count it as a loss | Each false alarm would have all nodes write every point again. |

**A wrong guess.** The first build asked all neighbours, and each question then waited 3 s for a dead one.

**What is left.** A loss that no node has found yet, for 30 s at most. Any check that is made now and then leaves such a time.

**Tests.** In `SoundBackupTest`: `aLossThatOneNodeHasFoundIsNotOverOnceThatNodeHasUploadedAgain` failed before the fix. `aFalseAlarmIsSoonOverThoughANodeIsDown` has its cost.
`aFalseAlarmIsSoonOverThoughARemovedNodeStillRuns` shows a bug of this fix: a removed node never looks, and so kept the finder overdue. A first form of that test passed without the fix, since it waited until the node was nobody's neighbour.

**K3, narrowed in 0.7.0.** The controller's leader now reads its own signature once a second, and checks at once if that has gone. So a bucket that is emptied or unmounted is found within about a second (`aLossInTheBucketIsNoticedWithinSeconds`).
It costs one read a second for the whole cluster, which is about a dollar a month at S3's list price. A bucket that loses only some objects, or goes back to an earlier state, keeps the signature (`aLossOfSomeObjectsIsNoticedWithinSeconds`, expected to fail).
That has no fix, only a price: until a node reads the very object, its history is the same whether or not the object is there.

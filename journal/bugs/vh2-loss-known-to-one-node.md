# VH2: A loss of the bucket is known to one node only

**Found by** a tester, which is a model, before 0.6.0. It is open, and is not new.

**How it showed.** A folder was emptied. Node 3 said so 8 s later, and the marker was put back at once. A second later the status was healthy, but a restore from a copy found "no backup of a cluster".

**Cause.** Each node finds a loss at its own next check or upload, and counts its own losses. Node 3 uploaded its part again. The controller's leader had yet to look, so the metadata was still missing.

**Why it is open.** Any check that is made now and then leaves such a time after a loss, here 30 s at most. To tell the other nodes would only keep a degraded status from turning healthy too early.
That needs a marker which is back within those 30 s, and an operator is seldom so quick. The guarantee now names the limit.

**Tests.** In `SoundBackupTest`: `aLossThatOneNodeHasFoundIsNotOverOnceThatNodeHasUploadedAgain` shows it, and `allNodesMendALossWithinTheTimeOfOneCheck` its bound.

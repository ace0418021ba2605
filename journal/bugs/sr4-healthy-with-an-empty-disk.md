# SR4: A node with an empty disk says `healthy`

**Found by** a model that tested 0.6.0.

**How it showed.** The guide replaces the next disk once the last node is healthy. Beside a spare that took a second, so the history was left on one disk, and 0 of 10,000 messages survived its loss.

**Cause.** The status counted a voting spare as a whole replica.

**Fix.** A leader reports the slots that are not known to hold what its voting spare lacks, by the test that already kept a leaving replica (`Reconfiguration.slotsThatLack`). Unless those messages have expired or are in the bucket,
the partition is under-replicated, and `node check` refuses the nodes that hold them.

**Test.** `SpareStatusTest.aNodeWithAnEmptyDiskLeavesTheClusterDegradedUntilItHasTheHistory`. The test that called a dead node's neighbour safe to stop expected the bug. It now expects a refusal, and a new one has a slow disk's neighbour pass.

**Cost.** An ignorable field in a leader's report. A frozen disk lacks the seconds before its spare's start, so it keeps the status degraded. A dead node's neighbours are not safe to stop until it is back or rebuilt, as on 0.5.0.

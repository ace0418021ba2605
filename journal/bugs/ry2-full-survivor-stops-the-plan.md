# RY2: One full disk leaves a recovery with no plan

**Found by** a model, by reading the fix of [SR6](sr6-recovery-drops-a-spare.md).

**How it showed.** If a survivor had no room for what only a spare had, every plan got 503. That held up the other partitions too, and the controller, without which no stream can be erased to make room.

**Cause.** A plan waited for all of its joins, and a full disk never ends one.

**Fix.** Such a partition is left out, as `disk_full`, and the rest is planned. An operator who names it recovers it without the join, and the spare's messages are returned.
To go on without the join by default was rejected, since a little free space keeps those messages in their stream.

**Test.** `SparesInRecoveryTest.fullSurvivorHoldsUpOnlyItsOwnPartition`.

**Cost.** None.

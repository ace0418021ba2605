# TT1: A backlog in a failing bucket holds up recent ones

**Found by** a tester, a model, after 0.4.0.

**How it showed.** While one session needed the bucket, a device that had been away for 4 s got its commands ever later, and 3 of 9 only when the bucket was back.

**Cause.** The hindmost and the nearest backlog of a partition took turns at one read, and each of the hindmost's turns waited for a refusal.

**Fix.** Each has a read of its own.

**Cost.** A node can have three reads of a partition under way, in place of two. A backlog that is itself in the bucket can still take the nearest's read for 2 s.

**Test.** `MqttLostStreamsTest.aBacklogInAFailingBucketHoldsUpNoRecentOne`.

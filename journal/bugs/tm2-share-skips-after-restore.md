# TM2: A shared subscription skips its backlog after `stream restore`

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A worker that was behind got 6 of 101 messages.

**Cause.** Its new cursor began where the restore went on, and it reported that as progress, since it had once read the partition.

**Fix.** Only a cursor that has been assigned reports progress.

**Test.** `MqttLostStreamsTest.aSharedSubscriptionKeepsItsBacklogThroughARestore`.

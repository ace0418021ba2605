# TW3: After a recovery, a new worker gets the jobs from before a grant

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A stream that was denied to a share was recovered or restored, and granted, while its workers were away. A new worker got all its old jobs.

**Cause.** A share's horizon ([TO7](to7-grant-replays-to-returning-worker.md)) does not say whether a partition was denied or absent. One that may have returned since is read whole.

**Given up.** To have a new worker begin at the share's horizon in such a partition was tried. It got no old jobs, but lost those of a stream that had come, gone and been restored meanwhile (`aNewWorkerGetsARestoredStream…`).
To keep the range of ids that were absent when the horizon first passed them was considered. It would skip the jobs of a stream that was denied, granted, deleted and restored, and so trade a replay for a loss. The keeper would have to note every deletion of a partition in which the share has no offset, which was not tried.

**Test.** `MqttRightsTest.aWorkerThatJoinsAfterAGrantAndARecoveryGetsNoOldJobs` is expected to fail.

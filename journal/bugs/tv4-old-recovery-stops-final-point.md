# TV4: An earlier recovery of the controller keeps a restarted replica from its final point

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The restored stream lacked its last messages, which came back in the returned stream.

**Cause.** A replica with no assignment was taken to have missed that recovery, and was set aside.

**Fix.** A node's note of its deleted replicas has the version of their last assignment.

**Cost.** None that was seen.

**Test.** `RecoveredBackupTest.anEarlierRecoveryOfTheControllerDoesNotKeepARestartedReplicaFromItsFinalPoint`.

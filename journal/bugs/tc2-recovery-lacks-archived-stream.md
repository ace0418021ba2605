# TC2: A stream that a recovered controller lacks stays in the bucket

**Found by** a tester, a model, after 0.4.0.

**How it showed.** After a recovery of the controller, a stream that only the lost disks had known was gone, though the bucket had its metadata and messages.

**Cause.** Only a returning node's metadata was merged.

**Fix.** Before its first backup, a recovered controller merges the bucket's newest snapshot by the same rule. The stream is then back with no leader, and the next `keelson recover` returns its messages.

**Cost.** One more `keelson recover`. By reading, an audit record that was just moving to its topic can be added twice.

**Test.** `RecoveredBackupTest.aStreamThatTheRecoveredControllerLacksComesBackFromTheBucket`.

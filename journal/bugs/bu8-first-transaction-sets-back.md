# BU8: A first transaction sets a stream's backup back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A plain message that was 74 s old was lost, under a healthy status.

**Cause.** The partition's next point needed a cut, and no cut named the partition yet.

**Fix.** A cut makes the partitions that it does not need write a point too.

**Cost.** In a cluster with transactions, points come each 40 s and not each 45 s.

**Test.** `SoundBackupTest.aFirstTransactionDoesNotSetTheBackupBack`. Without the fix, the simulator's invariant fails too, at both seeds of `HealthyBackupRunTest.theBackupOfBusyStreamsKeepsUpThroughTheirFirstTransactions`.

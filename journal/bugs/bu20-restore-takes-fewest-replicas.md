# BU20: A restore gives every partition its stream's fewest replicas

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Partitions with 1, 3 and 3 replicas came back with one each.

**Cause.** The plan had one number for the stream.

**Fix.** It has one for each partition, in a field that 0.4.0 passes over.

**Cost.** None that was seen.

**Test.** `SoundBackupTest.eachRestoredPartitionHasItsOwnNumberOfReplicas`.

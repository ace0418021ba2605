# TQ4: A restored stream lacks what its given-up replicas had

**Found by** a tester, a model, on real processes.

**How it showed.** A recovery gave up five messages. The stream was deleted, the given-up nodes returned, and the stream was restored. The five never came back.

**Cause.** The deletion took the recovery out of the metadata. A replica that had been fenced by it was deleted with nothing set aside. One that had never heard of it wrote a final point, which nothing read.

**Fix.** In a stream with a backup, a fenced replica sets its log aside. The final points of earlier histories are kept, and their copies are returned like those of any given-up point.

**Cost.** Those files stay until the operator deletes them. They can bring back messages that had expired.

**Test.** `RecoveredBackupTest.lostMessagesReturnThoughTheirStreamWasDeletedWhenTheirDisksCameBack`, which needs each half.

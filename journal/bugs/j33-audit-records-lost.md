# J33: Audit records are lost with their node

**Found by** a model, by reading.

**How it showed.** An attempt was denied while the controller was down, and its node restarted. The log had no record of it.

**Cause.** A node saved only the waiting records of changes on its disk, and not those of failed attempts.

**Fix.** It saves all that have waited for a second. The queue's bound of 1 MiB, and each user's allowance, bound the note too.

**Cost.** While there is no controller, refused requests make a node write its note up to once a second.

**What is left.** A refusal is answered before its record is saved. To wait would make every denial as slow as a frozen disk, and let any user hold requests open at will.
A reset of offsets over Kafka's protocol is an OffsetCommit with no member, as is each commit of a consumer that assigns itself partitions. Only the client ID hints at the difference, and the client chooses that. To record them all would flood the log.

**Test.** `AuditLogTest.aRefusedAttemptIsRecordedThoughItsNodeRestartsWhileTheControllerIsDown`. `aRefusedAttemptIsRecordedThoughItsNodeDiesJustAfterItsAnswer` is expected to fail.

**Kafka's resets, looked at again.** They are no hole under default settings: a reset needs the rights to read the group and the topic, with which a consumer can commit any offset anyway. To record only commits that jump would be a new feature, and was not built.

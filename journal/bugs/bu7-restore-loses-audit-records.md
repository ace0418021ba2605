# BU7: A restore loses old audit records

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 165 of 755 records that were over 100 s old were missing.

**Cause.** They had moved to their topic, whose backup was older than the metadata's.

**Fix.** A stored snapshot keeps the records of the one before, until the topic's point has them.

**Cost.** Three requests for each snapshot while records move.

**Test.** `AuditLogTest.aRestoreHasTheRecordsThatMovedToATopicWhoseBackupIsBehind`.

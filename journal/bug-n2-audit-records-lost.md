# N2: Changes are made whose audit records are lost

**Found by** a developer who tried the outside audit's suspicions.

**How it showed.** In the simulator, in two ways. With the audit log's stream down, 2,000 changes were made, and the records of the oldest were given up.
And a deletion of messages went ahead with no controller, its node was killed, and no record of it was left.

**Cause.** Both were choices. Records wait in the metadata, which had 512 KiB for them, and after 15 s the oldest gave way so that the commands which would repair the stream could run.
A node kept its own reports only in memory, and after 5 s deleted without the controller, since that is how a full disk is emptied in such an outage.

**Fix.** No record is given up. Beyond 512 KiB the controller takes only an administrator's changes to what exists, while the metadata fits in a snapshot, and recoveries (`AuditArchiver.hasRoomFor`).
A node saves the reports of changes in a note once they have waited for a second, and sends them again after a restart. Messages are deleted only if the controller or that note has the record after 5 s.
A request that named a topic twice could also delete under the record of its other half. Each half now needs its own.

**Still open.** Changes to groups, elections and faults are reported after their answers. A node that dies before the controller or the note has the record loses it.
They could be recorded first, as deletions of messages are, but would then take 5 s whenever there is no controller. That has not been tried.

**Test.** `AuditLogTest.everyChangeKeepsItsRecordWhileTheTopicIsDown`, `usersWaitForTheTopicAndLeaveRoomForItsRepair`, `anAdministratorsRecordsNeverOutgrowASnapshot`, `aDeletionKeepsItsRecordIfItsNodeDiesWhileThereIsNoController`
and `aDeletionWhoseRecordNobodyCanSaveIsRefused`. The first three replace a test that required the loss. `aChangeThatIsReportedAfterItsAnswerKeepsItsRecordIfItsNodeDiesAtOnce` is expected to fail.

**Cost.** After some thousands of changes with that stream down, new streams and ordinary users' changes time out until it is repaired. With no controller, a node whose disk is frozen refuses DeleteRecords.
There is one new note, `audit.reports`, which earlier releases keep and ignore.

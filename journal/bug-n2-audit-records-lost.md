# N2: Changes are made whose audit records are lost (open)

**How it showed.** In the simulator, in two ways. With the audit log's stream down, 2,000 changes were made, and the records of the oldest were given up.
And a deletion of messages went ahead with no controller, its node was killed, and no record of it was left.

**Cause.** Both are choices. Records wait in the metadata, which has 512 KiB for them, and after 15 s the oldest give way so that the commands which would repair the stream can run.
A node keeps its own reports only in memory, and after 5 s deletes without the controller, since that is how a full disk is emptied in such an outage.

**Fix.** Not yet tried. For the first, the controller would refuse every command but repairs and revocations, and needs a rule for which those are: on full disks, any change of a stream can be one.
For the second, a node would save its queue in its store, and that write must not be one that a frozen disk holds up.

**Test.** `AuditLogTest.everyChangeKeepsItsRecordWhileTheTopicIsDown` and `aDeletionKeepsItsRecordIfItsNodeDiesWhileThereIsNoController` are expected to fail.

**Cost.** None so far. In the first case a `LoseRecords` record says how many went.

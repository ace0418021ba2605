# N66: A merge hides the audit records that were made since the recovery

**Found by** a tester of [N62](bug-n62-audit-log-has-a-gap.md)'s fix, on real processes. It is older than that fix.

**How it showed.** A node was recovered and took 20 changes, while the old majority, only cut off, took 3,000. After the merge `keelson audit --from start` had none of the 20.

**Cause.** The merge brought the other side's audit topic, whose ids were later. A reader takes a record that follows later ones for a second copy.

**Fix.** A merge that brings that topic adds those records at the end again, marked as copies.

**Test.** `AuditLogTest.soIsWhatTheSurvivorRecordedWhileTheOthersWentOn`.

**Cost.** A reader who has followed the log since the recovery sees both the record and its marked copy.

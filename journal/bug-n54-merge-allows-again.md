# N54: A merge gives back a right that was revoked from everyone, or lifts a quota

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After a recovery the operator removed every rule on a stream, and set a quota again. When the other nodes returned, a user could read that stream, and the quota was gone.

**Cause.** A merge leaves alone what a command has been aimed at since the recovery. It did not count a command for all users as one for each, and it looked for a quota under another name than its command has.

**Fix.** Merges and late commands now share one rule for whom a command is aimed at, and a quota has one name.

**Test.** `HistoryTest.norDoesARightThatIsRevokedFromEveryone` and `aQuotaThatIsSetAgainAfterTheRecoveryStays`.

**Cost.** After a change to the rules of all users, a merge brings back no user and no right that the recovery lacks.

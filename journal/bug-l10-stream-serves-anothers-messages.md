# L10: One stream serves another's messages

**How it showed.** A controller was cut off with the creation of a stream in its log. Its successor created another stream, which took messages. The controller was then recovered from the first node,
and when the rest returned, the stream that had never been created served the other's messages.

**Cause.** The recovery applied the whole of the survivor's log, committed or not. The entry that never committed had the same version and partition id as the one that took its place.

**Fix.** Entries beyond the survivor's commit index are applied only if a majority of the voters have answered with their own logs, or copies of them. Then Raft's election rule holds, and no other entry can have
been committed in their place. So it is if the survivor was the only voter. Otherwise they stay in the old log, which is [set aside](bug-l11-recovery-undoes-changes.md).

Those logs may be old copies, which nothing can tell from those of a power cut. So a returning node also holds back if one of its partition ids now belongs to another stream, whatever its version.
The merge deletes that stream if it can have saved nothing. Otherwise it gives the absent nodes new slots in it. Either way their logs are set aside whole.
So it is with the id of a partition that was added to a stream. A node that is older than the fork has only its ids settled, since to merge its metadata would undo later changes.

**Test.** `HistoryTest.aChangeThatNeverCommittedDoesNotTakeAnotherStreamsLogs`, the three tests after it, `aNodeThatMissedTheDeletionOfAContestedStreamUndoesNoLaterChange` and the test after that. `RecoveryTest.aChangeThatIsOnlyInTheControllersLogIsKept` holds the other side.

**Cost.** If most of the controller's disks are lost, and the survivor crashed within a moment of the last change, that change may be dropped though the survivor has it.

**Still open.** If old copies have vouched for a creation that never committed, the stream that had committed with the same ids does not come back with its nodes. Its messages are only set aside.
`HistoryTest.aStreamWhoseIdsAnOldCopyGaveAwayComesBackWithItsNodes` is the expected failure. A node that lost power before that stream was in its checkpoint could not tell whose log it has. No test has reached that: the creation is its controller's first change, which is normally saved at once.

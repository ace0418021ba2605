# NC1: Kafka Streams counted messages twice after a restore (and NC2)

**Found by** a tester, a model, on real processes.

**How it showed.** An application with `exactly_once_v2` counted 200 messages and was stopped. The cluster was lost, and restored with all 200, but with the group and the changelog as they were at 100.
After one more message the count was 301. With an empty `state.dir` it was 201.

**Cause.** Streams resumes its changelog at the offset in its local state, with no epoch, and empties that state only if the offset is out of range. The offset lay in the restore's jump, across which every reader is led.
So the state kept what the lost transactions had counted, and the group read their input again. A recovery of a changelog has the same jump.

**Fix.** As for [TT3](tt3-streams-keeps-deleted-rows.md), the two consumers with which Streams fills tables are told that an offset within a jump is out of range.
A long jump is several empty batches, and an answer could end between two. Streams would then have rebuilt its table for ever, so no answer now leads a consumer into a jump.

**Test.** `EmptyBatchesTest.streamsIsToldToRebuildATableThatHasWhatARecoveryGaveUp`, `consumerIsNotLedIntoAJump`, `LastCopyTest.aReaderThatWasAheadOfTheSurvivorMissesNoNewMessage`.

**Cost.** Such a table is read again from its start. A program with a global table ends once, as in TT3.

## XB1: the fix made a loop if the partition started within the jump

**Found by** a tester, a model, on real processes, before any release. After a restore, DeleteRecords before an offset from the lost history put the start in the jump. ListOffsets gave that as the earliest, a fetch there was out of range, and Streams' consumer went round for ever.

**Fix.** The earliest offset is then the jump's end. To serve the start itself would have kept a table whose own offset is just that.

**Test.** `EmptyBatchesTest.streamsCanBeginAtTheEarliestOffsetThoughATrimHasEndedInAJump`.

## Still open: NC2

Streams is not told if its offset is at or before the jump. Its last transaction may have been open at the backup's cut, so that the restore kept its messages and aborted them. After a recovery it may have read other messages from `SAFE BELOW` on (W13).
Its fetch then has the same offset, and the same lack of an epoch, as that of a consumer which has just read the restored log to there. To refuse both would keep the second from ever finishing.
By reading, the jump of a deleted stream that is restored after a namesake is not covered either.

`TransactionsTest.aReaderIsToldThatARestoreHasAbortedTheLastMessageThatItRead` is expected to fail. The guide says to empty `state.dir`.

# OT6: A disk that comes back with a commit neither ends the doubt nor returns the messages

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A recovery gave up a commit marker, and a crashed node or a spare brought it back. The transaction stayed in doubt. If the operator had aborted it, its messages were in neither the stream nor the returned stream.

**Cause.** A marker counted only beside its batches, in the same node's files. A replica therefore set its whole log aside if it met a marker. But it read only up to its stored commit index, which a crash leaves behind. And a spare never had the batches.

**Fix.** A replica also looks through the entries that it does not know to be committed. And a marker now counts without its batches (`LostCommits`): once a file is sent, its transactions that the partition has open are committed if they are in doubt.
For those that the partition has aborted, the batches are read from the partition itself and returned.

Whole logs are still set aside, since retention or compaction may have taken an aborted batch from the partition.

**Wrong guess.** A read beyond the stable offset is told its own offset as the end. The first form took that for the stable offset, and found nothing open.

**Test.** `TransactionsTest.aTransactionInDoubtCommitsByItselfIfOnlyASpareHasItsMarker`, and in `ReturnedMessagesTest`, `markerAtTheVeryEndOfACrashedLogReturnsItsMessages` and `markerThatOnlyASpareHasReturnsTheMessagesThatWereAbortedSince`.
An older test of the operator's decision had passed only by this bug, since its crashed nodes returned with the marker. They now lose their disks.

**Cost.** For each file with a lost commit, the partition is read once from the recovery to its end. It is read from its start only if the operator has aborted such a transaction.
The file counts as returned only once no transaction from before the recovery is open in its partition.

**What is left.** A batch whose marker is only in another node's file: see [J4](j4-recovery-gives-up-a-decision.md).

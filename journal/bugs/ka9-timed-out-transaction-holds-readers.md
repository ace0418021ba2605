# KA9: A partition that is down holds back another stream's readers

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A transaction timed out while one of its partitions was down. Readers of its healthy stream waited until that node returned.

**Cause.** A batch landed behind its marker. The coordinator called that marker owed until all the others were saved.

**Fix.** A participant that has had its marker is owed none, so it aborts the late batch. A new holder of the ID waits at most a second for the markers of aborts.

**Test.** `TransactionsTest.aBatchBehindItsMarkerIsAbortedSoonWhileAnotherParticipantIsDown`.

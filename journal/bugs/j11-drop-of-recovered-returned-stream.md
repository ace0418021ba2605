# J11: Dropping a recovered returned stream drops what it had lost

**Found by** a model, by reading.

**How it showed.** In the simulator, a returned stream lost a message in a second recovery, and was dropped while empty. The message never came again.

**Cause.** The ledger learnt of that loss from the returned partition's placement, which the drop deleted.

**Fix.** The deletion stores the ledger, shortened by the stream's recoveries, in the same change.

**Test.** `ReturnedMessagesTest.dropOfARecoveredReturnedStreamSparesWhatThatHadLost`.

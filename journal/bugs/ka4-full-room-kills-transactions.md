# KA4: A full room is fatal to a known group's transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A known offset committed plainly, and got `INVALID_COMMIT_OFFSET_SIZE` in a transaction.

**Cause.** Each pending offset needed new room.

**Fix.** Pending offsets of known rows have a reserve, of which each owner has a share.

**Cost.** Groups can take an eighth more heap.

**Test.** `OffsetRoomTest.aKnownOffsetCommitsInATransactionWhileTheRoomIsFull`.

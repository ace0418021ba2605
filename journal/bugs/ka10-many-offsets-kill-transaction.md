# KA10: 7,000 offsets are fatal in a transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** At `--memory 256m`, 7,000 offsets committed plainly, and got `INVALID_COMMIT_OFFSET_SIZE` in a transaction.

**Cause.** A pending offset is an object of about 400 bytes, while a committed one is a packed row.

**Fix.** Pending offsets are packed rows too, and from level 6 they are saved as runs. Below that level each is still charged 400 bytes, which is what a coordinator of 0.4.0 would need to load it.

The new test also covers the walk over a table, which compaction and expiry make. Behind a pending offset it used to go back to the group's committed ones, and so could go round until the transaction ended.

**Cost.** A new format, at level 6.

**Test.** `OffsetRoomTest.asManyOffsetsCommitInATransactionAsOutsideOne` and `PackedOffsetsTest.pendingOffsetsAreLoadedInEitherFormWalkedInOrderAndGiveAllTheirRoomBack`.

# KA10: 7,000 offsets are fatal in a transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** At `--memory 256m`, 7,000 offsets committed plainly, and got `INVALID_COMMIT_OFFSET_SIZE` in a transaction.

**Cause.** A pending offset is an object of about 400 bytes, while a committed one is a packed row.

**What is left.** All of it. Pending offsets need a packed form, which has not been tried. The guide gives the limit.

**Test.** `OffsetRoomTest.asManyOffsetsCommitInATransactionAsOutsideOne`, which is expected to fail.

# KA5: A cut swaps a committed message for an aborted one

**Found by** a tester, a model, on 0.4.0.

**How it showed.** librdkafka lost its network for 14 s, aborted, and committed `good-1, good-2`. Readers got `good-1, aborted-2`.

**Cause.** The kernel went on sending for the closed socket. The late batch joined the next transaction, whose own batch was then taken for a duplicate: only first batches were compared.

**Fix.** In an epoch that several transactions share, every duplicate is compared with the log, and a difference makes the producer abort. Besides, `LateWrites` refuses the batches and offsets of each connection after an abort, until it repeats one.

**Cost.** With the older protocol, one retry on each such connection. A duplicate takes a read of the log. The reply of a coordinator has a new ignorable field.

**What is left.** [TX4](tx4-late-batch-joins-the-next.md): a late write can still be added to the next transaction, if it comes twice on one connection, or while the coordinator runs 0.4.0.

**Test.** `TransactionApisTest.aLateBatchCannotPassForALaterBatchOfTheNextTransaction` and `writesThatACutHeldUpAcrossAnAbortStayOutOfTheNextTransaction`.

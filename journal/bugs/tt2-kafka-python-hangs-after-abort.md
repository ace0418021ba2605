# TT2: kafka-python hangs in the first transaction after an abort

**Found by** a tester, a model, in the fix for [TX4](tx4-late-batch-joins-the-next.md).

**How it showed.** With no fault, release 2.3.0's `send_offsets_to_transaction` never returned.

**Cause.** After an abort, a connection's first offsets get a retriable error. That client throws at any error there, and never completes the call.

**Fix.** Its offsets are not doubted. It names its software only on its first connection, so it is known by its default client ID. To close the connection instead was tried, and hung it too.

**Cost.** As in 0.4.0, one late copy of its offsets can join the next transaction, if a proxy hides that its connection has closed.

**What is left.** With a `client_id` that does not begin with `kafka-python`, it still hangs.

**Test.** `TransactionApisTest.kafkaPythonsOffsetsGetNoErrorAfterAnAbort`. `kafkaPythonsOffsetsGetNoErrorAfterAnAbortWhateverItsClientId` is expected to fail.

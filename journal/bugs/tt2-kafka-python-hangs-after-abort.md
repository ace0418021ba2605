# TT2: kafka-python hangs in the first transaction after an abort

**Found by** a tester, a model, in the fix for [TX4](tx4-late-batch-joins-the-next.md).

**How it showed.** With no fault, release 2.3.0's `send_offsets_to_transaction` never returned.

**Cause.** After an abort, a connection's first offsets get a retriable error. That client throws at any error there, and never completes the call.

**Fix.** Its offsets are not doubted. It names its software only on its first connection, so it was at first known only by its default client ID, and hung with any other.
It is now also known by sending version 2 of the request on a connection with no ApiVersions. On real processes, 2.3.0 with an ID of its own hung before that change, and not after it. To close the connection instead was tried, and hung it too.

**Cost.** As in 0.4.0, one late copy of its offsets can join the next transaction, if a proxy hides that its connection has closed. So can those of another client that is known in the same way.

**What is left.** With its own `client_id` and an `api_version` below 2.1 it sends an older request, and still hangs. kafkajs sends those versions too, and its late offsets would then be committed. Release 3.0 no longer has the line that throws.

**Test.** `TransactionApisTest.kafkaPythonsOffsetsGetNoErrorAfterAnAbort`, `kafkaPythonsOffsetsGetNoErrorAfterAnAbortWhateverItsClientId` and `anotherClientsLateOffsetsStayOutThoughTheyHaveKafkaPythonsVersion`.
`kafkaPythonsOffsetsGetNoErrorAfterAnAbortThoughItIsSetToAnOldVersion` is expected to fail.

**In 0.6.0.** Fixed by [judging the commit, and not the write](../late-writes.md). From level 7 this client is not told to repeat that write, and the tests above pass.

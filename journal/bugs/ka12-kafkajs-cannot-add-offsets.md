# KA12: kafkajs's `sendOffsets` fails while its coordinator is away

**Found by** a tester, a model, as a lead.

**How it showed.** `sendOffsets` threw errors under faults.

**Cause.** After 5 s with no coordinator, the node answered `NOT_COORDINATOR`. kafkajs does not repeat AddOffsetsToTxn.

**Fix.** For such a client the node repeats a request to add a group or a partition for up to a minute, as it does EndTxn.

**Test.** `TransactionApisTest.aRequestToJoinGetsNoErrorWhileMostDisksAreFrozenForTenSeconds`. The real client was not run against the fix.

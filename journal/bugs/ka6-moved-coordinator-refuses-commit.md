# KA6: kafkajs cannot commit after its coordinator has moved

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A slow disk moved the coordinator during a transaction. EndTxn got `CONCURRENT_TRANSACTIONS`, and the producer could neither abort nor go on.

**Cause.** An EndTxn on another connection than its transaction's must be repeated, since it may be late. kafkajs repeats none.

**Fix.** kafkajs looks up its coordinator before each EndTxn. For a client that gives no name, the node asks whether the open transaction began under another coordinator. If so it names itself, and lets that connection end that transaction. It also repeats the request for up to a minute while the coordinator or a participant is away.

**Cost.** Each lookup by such a client asks the coordinator.

**What is left.** A connection that breaks while the coordinator stays. To trust every connection that is newer than the transaction would let one late EndTxn tear it, through a proxy that connects late, for a client that sends no ApiVersions first.

**Test.** `TransactionApisTest.aClientThatLooksUpItsMovedCoordinatorCommitsAtOnceOnAnOldConnection` and `aCommitGetsNoErrorWhileMostDisksAreFrozenForTenSeconds`. `theOlderProtocolCommitsAtOnceOnAConnectionThatIsNewerThanTheTransaction` is expected to fail.

# KA6: kafkajs cannot commit after its coordinator has moved

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A slow disk moved the coordinator during a transaction. EndTxn got `CONCURRENT_TRANSACTIONS`, and the producer could neither abort nor go on.

**Cause.** An EndTxn on another connection than its transaction's must be repeated, since it may be late. kafkajs repeats none.

**Fix.** kafkajs looks up its coordinator before each EndTxn. For a client that gives no name and asks with kafkajs's version of FindCoordinator, the node asks whether a transaction is open. If so it names itself, and lets that connection end that transaction. That covers a broken connection too, [from level 6](ty1-kafkajs-fails-during-upgrade.md).
The node also repeats the request for up to a minute while the coordinator or a participant is away.
To trust every connection that is newer than the transaction would let one late EndTxn tear it, through a proxy that connects late.

**Cost.** Each lookup by such a client asks the coordinator, and its EndTxn is often forwarded.

**What is left.** Below level 6, a commit after a broken connection works only if kafkajs happens to ask the coordinator's own node (`aClientThatAsksItsCoordinatorCommitsAtOnceOnANewerConnectionAtLevelFive`).
To have every node name itself there was tried, and [failed most commits beside 0.4.0](ty1-kafkajs-fails-during-upgrade.md).

**Test.** `TransactionApisTest.aClientThatLooksUpItsMovedCoordinatorCommitsAtOnceOnAnOldConnection`, `theOlderProtocolCommitsAtOnceOnAConnectionThatIsNewerThanTheTransaction`, `oneLateCommitOnALateConnectionDoesNotEndTheNextTransaction` and `aCommitGetsNoErrorWhileMostDisksAreFrozenForTenSeconds`.

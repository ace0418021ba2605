# VT1: kafkajs's sound commit is refused after its gateway has changed

**Found by** a tester, a model, in the fix for [UI2](ui2-kafkajs-aborted-message-committed.md).

**How it shows.** A transaction that follows an abort gets `UNKNOWN_PRODUCER_ID` at its commit. Nothing is lost, and a new producer works. On real processes it hit one of nine producers that had connected while a node was paused for 1.5 s, and three of twelve that started on saturated cores. A node's restart did not cause it.

**Cause.** kafkajs looks up its coordinator for each transaction, but keeps its metadata for five minutes. After a change of gateway it begins a transaction at the new one and publishes through the old one. That is just how a late write looks.

**Not fixed.** The old gateway could refuse the batch once with `NOT_LEADER_OR_FOLLOWER`, which makes kafkajs renew its metadata. But it would also make kafkajs retry a send of the aborted transaction inside the next one, which would then commit it. A refused commit is the lesser harm.

**Test.** `TransactionApisTest.kafkajsCommitsAfterAnAbortThoughItStillPublishesThroughItsFormerGateway`, which is expected to fail.

**One more idea, not built.** kafkajs also renews its metadata if FindCoordinator names a node that it does not know, and that retries no send. A coordinator could have that done once, when a transaction has been written through another connection than its first.
It would miss a change of gateway between the abort and the next transaction.

**Tried in code.** A suspect was taken for the transaction's own if no other connection had written to its partition, as for other clients. The test then passed, and `aLateBatchOfKafkajsStaysOutOfTheNextTransaction` read an aborted message. `kafkajsBatchIsNotCommittedThoughTheNextOneFollowsOnItsConnection` failed too.

**Why no rule of the coordinator's can be right.** In both histories the producer aborts and adds the partition on one connection, a batch with the next number arrives on another, and the producer commits. In one it sent that batch after the abort. In the other it sent it before, and did not await the next transaction's send.
K8 is the same with a write on each of two connections: the one with no handshake since the abort is either the transaction's first, or late. To make changes of gateway rarer would narrow the bug, and cannot end it.

# UC2: After an abort, kafkajs's next commit lacks messages

**Found by** a tester, which is a model. No release had it.

**How it showed.** kafkajs aborted a transaction, and a slow disk was handed off during its next one. That committed with five of its six messages.

**Cause.** The fix of [TX4](tx4-late-batch-joins-the-next.md) refused each connection's first batch after an abort, and relied on a retry. kafkajs [drops that](uc1-kafkajs-drops-a-retry.md) if the partition has moved to a node that has answered.

**Fix.** The batches of a client that gives no name and uses version 7 of Produce are not doubted.

**Cost.** For those clients, one late batch of an aborted transaction can join the next, as in 0.4.0. That takes a batch that is held up on a connection which the node still sees open, for which [a paused node is enough](ui2-kafkajs-aborted-message-committed.md).

**Tests.** `TransactionApisTest.kafkajsGetsNoErrorAfterAnAbort`. `aLateBatchOfKafkajsStaysOutOfTheNextTransaction` is expected to fail.

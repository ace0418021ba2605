# TX4: A late batch of the older protocol joins the next transaction

**How it shows.** A producer aborts while a batch is held up on a connection that the node still sees open. Its next transaction adds the same partition. The batch then arrives, and is committed with that one.

**Cause.** Before KIP-890, a producer's transactions share one epoch, and librdkafka uses an aborted batch's numbers again. So the late batch has just the bytes that the next transaction's own first batch could have.

**Fixed in part,** with [KA5](ka5-cut-swaps-committed-message.md). A batch of the next transaction that has the same numbers is compared with it, and a difference aborts that transaction. After an abort every connection is refused until it repeats a write, which costs the client one back-off. Two late copies on one connection still pass for such a repeat. That takes a client that sends again after a timeout without closing its connection. librdkafka 2 gets [a new epoch](ts2-second-abort-hangs.md) instead, which keeps out every copy. kafka-python's offsets are [not doubted](tt2-kafka-python-hangs-after-abort.md), nor are [kafkajs's batches](uc2-kafkajs-commit-torn-after-abort.md).

**Given up** for the rest, since no rule can be right. A living client's retry carries nothing from the node's refusal, so any run of requests that admits it can also be a run of late copies.
Only a new epoch tells them apart. The answer that makes librdkafka 2 ask for one [fails the abort of 1.9.2](ts2-second-abort-hangs.md), and is fatal in kafka-python 2.3.0's code.

**Tests.** `TransactionApisTest.aLateBatchOfAnAbortedTransactionCannotPassForTheNextOnesOwn` and `aLateBatchOfTheOlderProtocolStaysOutOfATransactionThatWritesNothingThere`. `twoLateCopiesOfABatchOnOneConnectionStayOutOfTheNextTransaction` is expected to fail.

**In 0.6.0.** Fixed by [judging the commit, and not the write](../late-writes.md). The repeat stays for the clients that bear it, as that entry says.

**The rest cannot be reached with the clients that it named.** It needs a commit of a transaction that added a partition or a group, and wrote nothing there. That was said to take "a commit after a failed send", which nobody had tried.
librdkafka counts failed deliveries (`txn_dr_fails`), and refuses such a commit by itself. The real 1.9.2 did so after a purge and after a refused batch, and kafka-python 2.3.0 after a refused batch. A tester, a model, then had a proxy hold kafka-python's offsets. The producer never reached its next transaction: a timeout made `send_offsets_to_transaction` raise, and a closed connection hung it.

So the regression from 0.5.0 is on the wire only, for a client that does commit then. It was left, because the cure is the refusal that [hangs librdkafka 1.x](ts2-second-abort-hangs.md) in plain use.
To refuse only batches whose timestamps precede the abort would still hang programs that give their own timestamps, and was not built.
It stays a known issue, since 0.5.0 did better. [The guide](../../docs/transactions.md#late-requests) states the limit, and `aLateBatchOfAnOlderLibrdkafkaStaysOutOfATransactionThatWritesNothingThere` is still expected to fail.

**Tried in code.** The commit was refused whenever a suspect came on another connection than the transaction's first. That test then passed. But `transactionsAfterAbortsCommitThoughEachWriteHasAConnectionOfItsOwn` failed for all three of its clients, since that is plain use: a batch goes to its leader, and the commit to the coordinator.
The two histories are "send, abort, send, commit" in which the first send was never sent, and the same in which the first is late and the second never sent. The node gets the same requests on the same connections.

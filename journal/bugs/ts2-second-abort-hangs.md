# TS2: librdkafka's abort hangs after an earlier abort

**Found by** a tester, a model, in the fix for [TX4](tx4-late-batch-joins-the-next.md).

**How it showed.** With no fault, about one abort in 45 took the whole transaction timeout, and the producer was then fenced.

**Cause.** After an abort, `LateWrites` refuses each connection's first batch. If the next abort has begun by then, librdkafka queues that batch again, and neither sends nor drops it.

**Fix.** librdkafka 2's abort is carried out and then answered with `UNKNOWN_PRODUCER_ID`. The client asks for a new epoch, and reports success (`rdkafka_txnmgr.c`). The epoch keeps out all late writes, so none of the new ones is refused. That also ends TX4 for this client.
Under another `client.software.name` it is known by its version, if that has `rdkafka-` in it, as Python's binding's has. On real processes that hung before, and then did 300 aborts.
A coordinator now saves where the last abort was, so a change of coordinator alone makes no client repeat a write.

**Cost.** One InitProducerId for each abort, and an ignorable field in the ID's record.

**Given up** for librdkafka 1.x, and for one that names librdkafka nowhere.

- The same answer was tried on 1.9.2, on real processes. Its first abort failed with `UNKNOWN_PRODUCER_ID`. So it cannot be given to a client whose release is unknown either.
- No other refusal helps. In `rd_kafka_handle_Produce_error` of 1.9.2, every error either fails the transaction or queues the batch again, as a closed connection does.
- To admit their first batches would bring back [KA5](ka5-cut-swaps-committed-message.md)'s aborted messages, which is worse than the hang.

Release 1.9.2 hung in its fourth abort. With a flush before each, it did 300.

**Test.** `TransactionApisTest.librdkafkaGetsANewEpochAtEachAbortSoOnlyItsLateWritesAreRefused` and `aNewCoordinatorDoubtsWritesOnlyIfTheirEpochHasHadAnAbort`. `anOlderLibrdkafkaGetsNoErrorAfterAnAbort` is expected to fail.

**In 0.6.0.** Fixed by [judging the commit, and not the write](../late-writes.md). From level 7 this client is not told to repeat that write, and the tests above pass.

# LE23: An abort of nothing ends librdkafka's producer

**Found by** a tester, a model, on 0.4.0.

**How it showed.** AddPartitionsToTxn was lost, and the abort got `INVALID_TXN_STATE`. Kafka does the same.

**Cause.** It is taken for an abort of the last transaction, which has committed.

**Fix.** The two requests have the same bytes, and to grant both acknowledged the abort of a committed transaction ([TD4](td4-abort-granted-after-commit.md)).
But from release 2.0, librdkafka goes on with a commit that has timed out, and sends no abort meanwhile (`rdkafka_txnmgr.c` of 2.0.2). So the abort of a client that names such a release in ApiVersions succeeds, [with a new epoch](ts2-second-abort-hangs.md).

**Given up** for librdkafka 1.x, which is refused, as in Kafka. It sends the same request after a commit whose answer it has missed, so no answer is right for both cases.

**Test.** `TransactionApisTest.anAbortBehindACommitIsGrantedOnlyIfItCannotMeanThatTransaction`. `TransactionsTest.theOlderProtocolMayAbortATransactionThatNeverReachedItsCoordinator` is expected to fail.

**Tried in code, again.** The abort was granted if it came on the commit's own connection. That test then passed, and `anAbortOfATransactionThatHasCommittedIsRefused` failed: the two send the same requests on the same connection.
In one history the client has read the commit's answer, and its next request to add a partition is lost. In the other its call has timed out first. Success is false in the second, a final error ends the producer in the first, and a retriable one hangs both.

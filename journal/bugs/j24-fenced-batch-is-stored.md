# J24: A fenced producer's batch is stored

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Eight of eight messages that were refused as fenced reached a consumer with `read_uncommitted`.

**Cause.** A connection that its coordinator had accepted within a second stored its batches while it asked.

**Fix.** Every batch waits for its coordinator. `Enrolment` is deleted.

**Cost.** A transaction takes three rounds instead of two, and a connection's publishes wait for the coordinator one after another. In a tester's trial of this rule, with two Java producers and 2 ms fsyncs on a busy machine, commits a second fell from 221 and 243 to 159 and 168.

**Test.** `TransactionsTest.aBatchThatComesJustAfterItsProducerWasFencedIsNotStored`.

## It came back as a race

**Found by** a tester, a model, before 0.6.0, just after batches began to be [stored once the coordinator has answered](../transactions.md#storing-once-the-coordinator-has-answered).

**How it showed.** Java producers were replaced about twice a second, with no fault. Of 351 messages that were refused as fenced, 37 were stored. On 0.5.0 it was none of 304.

**Cause.** A fence between the early join and its `Verify` made the outcome "unknown". That was true, but the client retries unasked, and reports only the retry's refusal.

**Fix.** Such a batch is acknowledged. Its transaction is over, so no commit can come to depend on the join.

**Test.** `TransactionsTest.aBatchThatIsStoredJustBeforeItsProducerIsFencedIsAcknowledgedAndAborted`. The script for J24 could not show it, since its zombie sends only after the fence.

## The retry of a stored batch

**How it showed.** A batch was stored, its answer was lost, and its producer was fenced before the retry. The client reported only the retry's refusal: 1 of 731 in the record of 0.6.0.

**Fix.** Before it refuses a batch as fenced, a node looks for the same bytes in the log, from the first batch that is as late (`FencedRetries`). If they are there, the batch is acknowledged, as above, and the producer learns of the fence at its next request.
If the log cannot be read, the outcome is unknown, and the client retries. The partition's numbers cannot answer this, since they are kept by transaction and a fenced producer's is not known.

**Cost.** Only a fenced request pays: a search by time for each partition, and up to 16 MiB of reads in all. While its partition is down, a fenced producer retries where it failed at once.

**What is left.** The batch is still refused if it is beyond those 16 MiB, as it can be when a program gives earlier times. So it is if the stream has stored it with another codec or other timestamps, or has removed it.

**Tests.** `TransactionApisTest.aStoredMessagesRetryIsNotRefusedAsFenced`, which replaces the test of that name below the listener. `aStoredMessagesRetryIsNotRefusedAsFencedThoughMuchWithLaterTimesPrecedesIt` is expected to fail.

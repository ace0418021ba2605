# N49: librdkafka sends saved messages again under new numbers

**Found by** a developer, once, and reproduced by a tester on real processes.

**How it showed.** With no controller and a node that kept pausing, idempotent librdkafka 2.0.2 producers that were denied another topic had 2 to 4 of 2,560 messages stored twice. a0ff3c08 does the same.
With no denied message, or with the controller up, none was.

**Cause.** When any one of its messages gets a final error or times out, librdkafka raises its epoch for all partitions, without asking a node. It waits for its requests to end first, but a lost connection ends them too.
So a batch that is stored but unanswered is sent again under the new epoch, from number 0. No number is stored twice. Apache Kafka 4.4 stored 22 messages twice in a like run.

A tester saw it once with another trigger (UB2): a stream was made again, and four messages for it got `INVALID_RECORD` while one for another stream was unanswered. That one was stored twice.

**No node can prevent it.** Take two worlds. In each a producer sends a message, the node saves it and writes the answer, the connection closes, and the producer raises its epoch because of another message.

1. The answer was lost with the connection. librdkafka sends the message again. It must be stored once.
2. The answer arrived. The program sends a second message with the same bytes and timestamp, as one does that gives its own timestamps, or sends twice in a millisecond. Both are acknowledged, so both must be stored.

The node gets the same batches in both: one of epoch 0, and then one of epoch 1 and number 0 with the same timestamps and records. A request says nothing of the answers that its client has read, and TCP says only what a kernel or a proxy has received.
So the node's choices are these:

- To store the batch makes a copy in the first world. That is what it does.
- To call it a duplicate loses an acknowledged message in the second, which is worse.
- To refuse it for good fails a good message in the second, and tells the first that a stored message was not stored.

Nor can a node keep the epoch from rising. librdkafka raises it at every final error, whatever the code. To put a refusal off until all else is answered would not be enough, since a timeout raises it with no word from any node.
With a message that timed out in place of the refusal, the real client sent the same two batches, and the message was stored twice.

**What a program can do.** With `enable.gapless.guarantee=true`, librdkafka stops with a fatal error at a refusal, and the message was stored once. That setting does not cover timeouts, which `message.timeout.ms=0` turns off.

**Test.** `RenumberingIT` plays both worlds with the real librdkafka, behind a proxy that keeps back one answer, and checks that the node gets the same batches.
`messageWhoseAnswerWasLostIsStoredOnceThoughAnotherIsRefused` shows the bug, and `equalMessageAfterABrokenConnectionFailsRatherThanPassForARetry` is the second world.

**Checked again** by another model, by reading. The argument holds: the node gets the same bytes in both worlds, and each answer is wrong in one.

**Refuted since.** A fourth answer, "unknown", is true in both worlds. [That fix has yet to be tried](../limits-checked.md#refuted-and-still-open).

## Fixed in 0.6.0, by answering "unknown"

A leader looks for the first message of a new epoch, by content and timestamp, in the producer's last eight batches (`RenumberingComparison`). If it is there, the batch is neither stored nor acknowledged.
Only an epoch's first batch pays, with up to eight reads of the log. Transactions are left out, since their new epoch follows an abort.

| answer | result |
|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, as proposed | Not built. It ends librdkafka, with all its queued messages. Java renumbers and retries until its timeout. |
| `UNKNOWN_PRODUCER_ID` | Not built. librdkafka resends a batch that it has never retried, which would prove it new, but dies otherwise. |
| **`UNKNOWN_SERVER_ERROR`** | librdkafka 2.0.2, Java 3.9.1 and Java 4.4 fail that batch alone, and their next message is saved. Each had stored it twice. |

**The innocent producer** of the second world gets an error, and never a false acknowledgment. Often it gets none: a connection notes how far it has acknowledged each partition (`Acknowledged`).
If that covers the whole of the previous epoch, the batch gets a retriable error, and its retry is stored. That costs one table entry's update for each acknowledged batch, for up to 256 partitions of a connection.

My first trial with Java still stored it twice. Its proxy had changed an acknowledgment into a timeout and kept the connection, so the node vouched for the batch. No network does that, and with the connection cut the trial passed.

**At first a connection noted only its last acknowledgment,** and a tester, a model, found that wrong. Java goes on with a new leader while a batch awaits the old one's answer. The new connection then vouched for that batch too, and Java 4.4 stored it twice.
A connection now counts only an unbroken run from number 0. So the innocent producer also gets the error after a change of leader, or if it has raised its epoch twice.

**At first the error also never ended.** The same tester had a program send each event, with its own timestamp, until it was acknowledged. Once a saved event had timed out, every attempt got the error, and the program was stuck.
No client repeats a batch after that error. So a connection notes the checksum of the batch that failed, and if the next one there is the same, the program has sent it, and it is stored. Only an epoch's first batch pays for the checksum.
The price is that if two saved and unanswered batches are equal in every byte and timestamp, the second is stored twice. A program that resends two such failures by turns, in separate batches and with nothing new before them, is still refused.

**Left open in 0.6.0.** Java does not limit how many batches follow an unanswered one. With nine, the same trial stored it twice. A search of the log by time could find it, and was not built.

**Limits.** If the last batches are only in the bucket, the new epoch's first batch waits for it. Only the last batch is known of a producer that has been idle or has left memory. A batch that compaction has removed cannot be compared. Clients that take a new producer ID, as Java before 2.5 does, are new producers.
The fix needs the leader to run 0.6.0.

**Tests.** `RenumberedBatchTest`, `SequenceErrorsTest.connectionDoesNotVouchForABatchThatWentThroughAnother`, and `RenumberingIT`, which now expects that error in both worlds, and has a third with an unbroken connection.

## Batches before the last eight

If the last eight batches are not the whole epoch, the leader now asks the log for its first batch that is as late as the message. It reads back to there, or to the epoch's first batch.
A new message with the present time costs one search by time, and little or no reading. After 32 MiB the leader reads as much forward from that first batch, and then stores the message ([KX1](kx1-earlier-events-are-all-refused.md)).

A review proposed to keep each epoch's highest timestamp. That takes eight bytes for each producer and a new format, and gives the error to every program with old timestamps. It was not built.

**What is left.** The batch is stored twice if over 32 MiB follow it, and over 32 MiB lie between it and the log's first message that is as late. With `LogAppendTime` the search can miss it if the producer's clock is ahead.

**Tests.** `RenumberedBatchTest.batchIsNotStoredAgainThoughManyHaveFollowedIt`. `batchIsNotStoredAgainThoughVeryMuchWithLaterTimesIsOnBothSidesOfIt` is expected to fail.
## K6: the original was compacted

A renumbered retry was stored over the later value that had replaced its original. Java renumbers a batch whole, so [the remembered checksums](ug1-retry-after-compaction.md#all-eight-remembered-batches-have-checksums) now find it, and it gets "unknown".
A checksum has no timestamps, and a table's writer often repeats a value. So the batch must also be no later than what the log has left at that place. And since each refusal raises the epoch, a program with earlier times is refused at most once for each remembered batch.

**Left.** A batch that is compressed, cut differently, or before the last eight, and one whose timestamp is later than those that follow it. **Tests.** `CompactedLastBatchTest`.
The test that had shown K6 gave its retry another header than the original, so no comparison could have passed it. It now sends the same bytes.

## Two attempts at the rest

| attempt | result |
|---|---|
| Answer "unknown" when both searches end unfinished, but only at the first rise of the epoch, so that refusals cannot go on as in KX1. | The test that is expected to fail passed. `newMessageIsStoredThoughNotAllBeforeItCanBeCompared` failed: a sound message with an earlier time is refused. A retry after two rises would still be stored twice. |
| Search with no limit. | `RenumberedBatchTest` passes, since its logs have about 150 MB. It was not kept. By reading, a publish is answered within 25 s, and its retry searches anew. So a program with earlier times could never again publish to a partition whose epoch takes longer to read, from disk or bucket. |

A fix that has neither fault needs an index of each epoch's messages, which is a new format. It was not built.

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
`messageWhoseAnswerWasLostIsStoredOnceThoughAnotherIsRefused` shows the bug, and `equalMessageAfterARefusalIsNotTakenForARetry` is the second world.

**Checked again** by another model, by reading. The argument holds: the node gets the same bytes in both worlds, and each answer is wrong in one.

**Refuted since.** A fourth answer, "unknown", is true in both worlds. [That fix has yet to be tried](../limits-checked.md#refuted-and-still-open).

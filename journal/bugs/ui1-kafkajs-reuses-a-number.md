# UI1: kafkajs's send passes for the duplicate of another

**Found by** a tester, which is a model.

**How it showed.** Three callers shared each idempotent producer, each send had one message, and the leader was killed. One send succeeded with the offset of another's message. Its own was never stored, and the other was stored twice. So it was on 0.4.0. With one send at a time, nothing was lost.

**Cause.** After any failed request, kafkajs 2.2.4 takes its sequence number back (`updateSequence` in `sendMessages.js`), and the next send uses it. Outside a transaction, Keelson knows a Kafka producer's duplicate by its numbers alone.
By that code, a send that follows one which failed for good is at the same risk.

**Fix.** The leader compares such a client's duplicate with the log, as it does a device's, and refuses one that differs with `INVALID_RECORD`.

**What is left.** kafkajs takes the number back after a refusal too. Its sends to that partition fail until the original's retry has moved the number on, or the producer is made again.
If two sends have equal keys, values and headers, nothing tells one from the other's retry.

**Test.** `TransactionApisTest.kafkajsLosesNoSendThatTakesTheNumberOfAnUnansweredOne`.

# A gap that was gone when the client heard of it

**The problem.** Once in some ten million publishes under faults, a send of an idempotent Java producer failed with
`InvalidProducerEpochException` during a hand-off ([the audit](audit.md), finding 24). That run left no trace of the order of events.
What follows is a mechanism that was read from the client and then forced on it, and it gives the same failure every time.

1. The client hears of the new leader, and sends batch 2 there while batch 1 is still on its way through the old one.
2. Batch 1 takes more than 200 ms, so the leader answers batch 2 with `OUT_OF_ORDER_SEQUENCE_NUMBER`. That is true just then.
3. Batch 1 is saved, and its answer, on the other connection, reaches the client first.
4. The client now holds an out-of-order error for the batch right after its last acknowledged one. It takes that for a gap in the log,
   raises its epoch, and renumbers every batch that it has in flight.
5. Batch 2 starts the new epoch. Batch 3, still on its way in the old one, gets `INVALID_PRODUCER_EPOCH`, which the client does not retry.

Kafka itself rarely meets this, because its old leader refuses batch 1 where ours forwards it. Steps 4 and 5 also happen with no
hand-off: a batch that is refused for good, as too large, makes the client raise its epoch, and the batches behind it wait at the
leader for long enough to be overtaken. `OvertakingIT` holds back frames in a proxy to force each case on the real client, and both
failed with that exception.

The needless new epoch is the worse half. Sequence numbers do not carry over, so a batch of which another copy is still on its way can be stored twice.
librdkafka waits for its requests before it changes leader, but raises its epoch whenever a batch behind a failed one is out of order,
even if the failed one may yet be saved.

| option | why not |
|---|---|
| Only make the old epoch's error one that is retried. | It hides the failed send, and leaves the needless epoch. |
| Wait longer for the missing batch. | No time is long enough, and every later answer on that connection waits too. |
| Never report a gap. | After a batch has expired or run out of retries, or the stream has forgotten the producer, the Java client needs the error to go on. |

These were rejected by reasoning, and not built.

**What was built.** A client resends from its oldest batch that has no final answer. So when a connection goes *back* to a batch,
nothing before that batch is outstanding, and a gap there is real. Until then a gap is answered with `NOT_ENOUGH_REPLICAS`, which
clients retry with the same numbers (`Resends`). That holds for the Java client always, and for others once a batch on
their connection has failed. A real gap now costs one more retry, about 0.3 s.

A Java batch of an old epoch also gets `NOT_ENOUGH_REPLICAS`. Only the client itself can have raised the epoch, and it
renumbered that batch when it did, so the retry is in the new epoch and in its place.

The Java client's source was read as of just before 4.0, and the three methods that matter were compared with the bytecode of 4.4.0.
librdkafka's part was read from its source, and has been tried only against the door's own test, not forced on the real client.

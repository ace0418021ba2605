# N56: The retry of a saved message is refused by the stream's settings

The late attempt can still be stored, but [the next message is no longer lost](bug-g1-reused-number.md).
An entry that bars the number and its content would also bar the same message once the limit has been raised for it. To tell those apart, every publish would have to name the settings that admitted it.

**Found by** a tester of the core, on real processes.

**How it showed.** A device's message was saved, and the answer was lost. By the time of the retry its timestamp was older than `message.timestamp.before.max.ms` allows, or `maxMessageBytes` had been lowered,
so it got 400 or 413. The device dropped the message and gave its number to the next, which got `"duplicate":true` and was never stored. Turning on compaction did the same, and a Kafka producer got a final error for a saved batch.

**Cause.** The listeners held a batch to the settings before any leader had looked at its number.

**Fix.** Before settings refuse a numbered batch, the listener asks the leader whether it is saved (`SequenceQuestion`).

| the leader says | HTTP | Kafka |
|---|---|---|
| all of it is saved | 200, a duplicate | as for any duplicate |
| its first messages are | the rest are judged alone. If they are refused too, 409 with `expected`, since a 400 would seem to hold for them all | the refusal: a client resends a batch whole, or split |
| none is | the refusal | the refusal, also if the producer has raised its epoch since |
| nothing | 503 | an error that the client retries |

The question is an ordinary publish of a batch with no records, which no client can send. So it is forwarded and confirmed as a retry is, and needs no new message. A leader answers it and never appends it.
A leader of an earlier release would append one that has the producer's next number. So the first question has a number 2^29 further on, which any leader answers with the number that it expects.
The batch's own numbers follow only if the producer is past them. That second question finds the offset, and keeps a number below the one at which a producer [began](bug-w9-librdkafka-dies.md) from passing for saved.

**Test.** `SavedRetryTest`. On real processes the answers were the same through a node that forwards to a leader of 1773065d, and librdkafka had its five large messages refused and its other 195 saved in 2.2 s.

**Cost.** The refusal of a numbered batch takes a round trip to the leader and a confirmation of it, and a saved batch takes two. With no leader there is no final refusal.
A leader of an earlier release takes 0.2 s more. It would store an empty batch if the producer stood exactly at the far number, or was forgotten or taken back to the batch between the two questions.

**Left.** The leader knows only what is in its log. An earlier attempt that a node admitted under the old settings may still be waiting, for up to 25 s, and be stored after the refusal (`attemptThatIsStillOnItsWayIsNotStoredAfterARefusal`).
Only numbers are compared, so the leader could keep that attempt out only by barring its number, which the device's next message needs. That was not tried, since it takes a new kind of entry in the log.
[The guide](../docs/http.md#publishing) tells a device to take a new `Producer-Id` in that case. Nor does a leader know a producer that it has [forgotten](../docs/guarantees.md#how-long-a-producer-is-remembered).

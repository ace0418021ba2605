# LD2: kafkajs's `sendBatch` succeeds without one topic

**Found by** a model, testing 0.6.0.

**How it showed.** New producers called `sendBatch` for two topics, beside other sends, while their gateway stalled or stopped. One to five calls in 60 succeeded without the first topic's message.

**Cause.** kafkajs looks up one topic's leader, awaits the connection, and then looks up the next. Another send refreshed the metadata meanwhile, so the send went to two gateways. The old one refused its part.
The retry then skipped the node that had answered, as in [UC1](uc1-kafkajs-drops-a-retry.md).

**Fix.** `SplitSends` keeps the old gateway from giving such a part a reason to retry.

| rule | why |
|---|---|
| A sick or stopping gateway sends kafkajs away only 11 s after it connected, or was last sent away. | That is how long kafkajs may take to connect to the other gateway. |
| A connection that signed in while the node was stalled, sick, stopping or cut off is not hung up on for those 11 s. Its publishes wait while the node is cut off. If one fails, the error is final. | A closed connection or a retriable error drops the part in silence. |
| A stopping node serves for up to 4 s if such a client connected as the stop began. | The part may not have been sent yet. |

**What failed.** The first rule alone, which the report proposed, still lost 3 of 233 calls: a node that has stalled finds itself cut off, and hangs up. With the second it lost 1 of 233. By the log, a sign-in had probably ended between the two steps of that hang-up.
With that mended, two runs of nine faults lost none of 1,057, and the idempotent case none of 1,080.

**Only reasoned about.**

| idea | why not |
|---|---|
| Refuse the sign-in at a node that has stalled. | kafkajs takes a broken SCRAM exchange as final. |
| The new gateway refuses each send once. | That ends the loss whatever the old one does. But it cannot tell when a part may come, so each send would wait 300 ms for 11 s after every change. An idempotent producer's part could be stored twice. |
| The same, only for plain producers, and only while the old gateway is down. | A retry has new timestamps and may be one of several sends, so the node cannot tell it from a first attempt. It would use up the client's retries on sound sends, just when a node has failed. |
| One node ID for every gateway, so that both get the whole send. | kafkajs gives its seed the ID that is listed at its address, which is how it comes to send empty requests. |
| A new rack in each answer, so that the retry sees a new node. | The seed's object is reused. |
| Name a gateway again only after it has been well for some time. | Nodes would disagree for that time, and a change of gateway can refuse a sound commit (VT1). |

**Cost.** A new kafkajs client stays with a sick gateway for up to 11 s. A send can fail with `UNKNOWN_SERVER_ERROR` where a retry would have saved it. A stop can take 3 s longer, within its old limit.

**What is left.** The part is lost if the old gateway dies, or stays away for over 11 s, after it has let the client in. The second rule covers only clients that sign in, since other connections take one round trip.
Nor does it cover a gateway that is named again, and fails again, while the client connects to another. A producer that awaits such a `sendBatch` is safe.

**Tests.** `MovingProducersTest`. `StockClientsIT.kafkajsLosesNoTopicThoughItsGatewayStallsAsItConnectsAndThenDies` is expected to fail.

**Looked at again, by reading only.** The old gateway can die having seen nothing but a connection. The new one then gets the same request from a split send and from a sound send of one topic, and only a retriable error is right for both.
A digest of keys and values could recognize the retry, whatever its timestamps. But the new gateway cannot bound the time in which a part may come: the client learns of the change at any node, up to five minutes later.
So every send would be refused once for that long after each failure, and an idempotent part that the old gateway had stored would be stored twice. This was not built.

## An attempt to refute that

The gateway was made to refuse each plain send once, and to know its retry by topic and size. With the real kafkajs, `kafkajsLosesNoTopicThoughItsGatewayStallsAsItConnectsAndThenDies` then passed. So it is not true that no answer helps in that history.

It was not kept. Every send waits for the client's back-off and uses up a retry, with no fault, and 19 other tests of the gateway failed. Nor does it end the loss. A retry looks up its leaders one topic at a time too (`createProducerRequests`), so it can be split just as a first attempt can.

So take any attempt that a gateway acknowledges, and it must acknowledge one. In one history that is a whole send of one topic. In the other it is half of a send, and the other half's gateway dies just after this answer, having received nothing. Up to the answer, every node has seen the same.
After it, the client asks for metadata and skips the gateway that has answered. Only naming a node that has not answered would help, and the node that is asked knows neither the send nor who has answered it.

# VK3: kafkajs's retry goes to another partition, and is stored twice

**Found by** a tester, a model.

**Cause.** kafkajs runs its partitioner again for each attempt (`sendMessages.js`). A message with no key goes to the next partition, under that partition's numbers.

**Not fixed.** These were only reasoned about.

| option | why not |
|---|---|
| Compare as for [N49](n49-librdkafka-renumbers.md) | The original is in another partition, often on another node, and the retry is no epoch's first batch. So a new connection's first send would have to ask every partition of its streams, and wait for any that is down. This could work, so the bug stays a known issue. |
| Give a final error in place of a retriable one | A broken connection is retried all the same, and keyed sends would no longer survive a failover. |
| Refuse idempotent messages with no key | They look the same as those that name their partition, and that is plain use. |

**The first option is weaker than it looks.** A tester, a model, cut kafkajs 2.2.4's connection after a send was delivered. The retry was stored in another partition, with a timestamp 349 ms later: kafkajs reads the clock again for each attempt.
So unless the program gives timestamps, only the content can be compared. Any producer that repeats a value, as a heartbeat does, would then fail a send after each new connection. The search was not built.

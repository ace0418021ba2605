# UB3: An InitProducerId that a proxy held fences the current producer

**Found by** a tester, which is a model.

**How it showed.** Once, a proxy held the request for 6.5 s. It then fenced a producer in mid-transaction. No data was harmed.

**Cause.** [TR5's fix](tr5-own-late-init-fences.md) needs the node to see that the client has gone. Behind a proxy, the request looks like a successor's. No fix was tried.

**Test.** `TransactionApisTest.aProducerIsNotFencedByAnInitThatAProxyDeliversLate`, expected to fail.

**In 0.6.0.** Fixed. The coordinator says for how long the present producer has had the ID. If the request may be older, by its connection's previous answer, it gets `CONCURRENT_TRANSACTIONS`. Every client retries that, and the refusal dates the retry. A proxy that connects late still defeats this for a client with no handshake (kafkajs, kafka-python), whose producer is then fenced and loses nothing.

**More is fixed for the default client IDs of those two.** An InitProducerId that is first on its connection [can be of any age](l16-late-commands.md#a-connection-that-a-proxy-opens-late), so it replaces no producer until it is repeated.
It gets `COORDINATOR_LOAD_IN_PROGRESS`, which any client must expect from Kafka. kafkajs 2.2.4 and kafka-python 2.3.0 each took over their ID twice with no error. The test is `aProducerIsNotFencedByAnInitThatAProxyDeliversOnANewConnection`.

**That rule first held for every client,** and a tester, a model, found that it locked sarama out. Before 1.46 sarama has no handshake by default, and it connects again after that error. With no fault, 1.38.1 could start only once under an ID.
1.43.3 got through on three nodes. It asks any node for its coordinator, and so is sometimes answered on the right connection. sarama and kafkajs send the same version, so only the client ID tells them apart, and the rest is open.
To refuse only an ID's first such request would serve both and keep out one late copy. It was not built. The tests are `aClientThatRetriesOnlyOnNewConnectionsTakesItsIdOver` and `aProducerIsNotFencedByALateInitWhateverItsClientId`, which is expected to fail.
## Whatever the client ID

Every InitProducerId that is first on its connection is now of any age, unless this node has refused the same within 5 s. [That refusal dates it](l16-late-commands.md#every-clients-first-request-is-doubted), so sarama passes on its next connection.
The error is `COORDINATOR_NOT_AVAILABLE`. By its source, sarama 1.38.1 takes `COORDINATOR_LOAD_IN_PROGRESS` as fatal, so the account above of why it was locked out was only half right.

**Cost.** A client with no handshake takes one back-off more to take an ID over. **Left:** two late copies within 5 s are the same bytes as that retry (`aProducerIsNotFencedByTwoLateInitsInARow`).

# UB3: An InitProducerId that a proxy held fences the current producer

**Found by** a tester, which is a model.

**How it showed.** Once, a proxy held the request for 6.5 s. It then fenced a producer in mid-transaction. No data was harmed.

**Cause.** [TR5's fix](tr5-own-late-init-fences.md) needs the node to see that the client has gone. Behind a proxy, the request looks like a successor's. No fix was tried.

**Test.** `TransactionApisTest.aProducerIsNotFencedByAnInitThatAProxyDeliversLate`, expected to fail.

**In 0.6.0.** Fixed. The coordinator says for how long the present producer has had the ID. If the request may be older, by its connection's previous answer, it gets `CONCURRENT_TRANSACTIONS`. Every client retries that, and the refusal dates the retry. A proxy that connects late still defeats this for a client with no handshake (kafkajs, kafka-python), whose producer is then fenced and loses nothing.

**The rest is fixed too.** An InitProducerId that is first on its connection [can be of any age](l16-late-commands.md#a-connection-that-a-proxy-opens-late), so it replaces no producer until it is repeated.
It gets `COORDINATOR_LOAD_IN_PROGRESS`, which any client must expect from Kafka. kafkajs 2.2.4 and kafka-python 2.3.0 each took over their ID twice with no error. The test is `aProducerIsNotFencedByAnInitThatAProxyDeliversOnANewConnection`.

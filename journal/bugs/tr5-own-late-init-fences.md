# TR5: A producer is fenced by its own late InitProducerId

**Found by** a tester, a model, also on 0.4.0.

**How it showed.** librdkafka asked while the coordinator had no leader, closed that connection, and asked again. Its first transaction failed as fenced.

**Cause.** The first request waits in `LeaderCalls` though its connection has closed, and is applied second.

**Fix.** A node repeats a producer's request only while that producer is connected. That also keeps a request to add a partition from beginning a transaction that nobody would end.
A request can be late between two nodes as well. So InitProducerId names the holder whom it replaces: the node learns that from the coordinator, sees that its client still waits, and asks again.

**Cost.** One more round between nodes for a producer that takes an existing ID, and an ignorable field. A coordinator of 0.4.0 ignores the field.

**Test.** `TransactionApisTest.aProducerIsNotFencedByAnInitThatItGaveUp` and `aRequestToJoinThatWasGivenUpBeginsNoTransactionThatWouldTimeOut`.

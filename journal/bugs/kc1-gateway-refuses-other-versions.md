# KC1 and PB6: A client is sent to a gateway that does not serve it

**Found by** a model, testing 0.6.0.

**How it showed.** sarama at `V2_0_0_0` and kafka_exporter 1.7 could not read most partitions. kafka-python that spoke Kafka 2.0 could not delete their records.

**Cause.** Metadata 6 earned a gateway, but each later request was judged by its own version, and only kafkajs's and Java 2.0's were forwarded.

**Fix.** The connection decides, and not the version (`Quirk.MAY_HAVE_GATEWAY`). Any node forwards for a connection that could have been told of a gateway, unless its request has a leader epoch.
To forward only at the client's own gateway was not chosen, since two nodes can disagree on which that is.

**Cost.** A nameless client that knows the true leaders, such as kafka-python 2.0.2, is forwarded by a former leader until it next refreshes its metadata. It used to be sent on at once.

**What is left.** OffsetForLeaderEpoch, DescribeProducers and ShareFetch are not forwarded. Their listed versions are all newer than Metadata 6.

**Test.** `GatewayTest.gatewayServesEveryVersionForEveryPartition`.

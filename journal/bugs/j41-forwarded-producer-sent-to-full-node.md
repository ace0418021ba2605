# J41: A producer without idempotence is sent to a node that is full

**Found by** a model, as what the fix of [F12](f12-full-successor.md) had left.

**How it showed.** After a hand-off to a full node, such a producer asked for metadata, was given that node, and could not connect.

**Cause.** A node stood in for a full leader only for idempotent producers.

**Fix.** It also stands in on a connection whose batches for that partition it has forwarded in the last minute (`ForwardedPartitions`, up to 16). It does not draw off others, since their batches could then overtake those on the direct way.

**Cost.** A map entry for each forwarded batch that has no producer ID.

**Left.** Consumers, new producers without idempotence and a sick node's clients need room on the leader. The node that gave up its partitions is unfit for readers, and Fetch is not forwarded. Forwarding it was not tried.

**Test.** `UnconfirmedAnswersTest.producerWithoutIdempotenceStaysWithTheNodeThatForwardsItsBatchesToAFullLeader`. `clientWithNoProducerIdIsNotSentToALeaderThatRefusesClients` is expected to fail.

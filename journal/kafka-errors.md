# Which error a client gets

A stock client acts on an error's code alone, and the wrong one costs either 100 ms of back-off or a
message. These choices come from how the clients are written. `JavaClientIT` and `KcatIT` kill a leader
under both, but do not force each code on a real client.

**Waiting beats an error.** A client may hear of a new leader or topic before this node does. So a
fetch with no leader here waits up to 500 ms, until the node either leads or can name a newer leader,
and a request for an unknown topic waits 250 ms. Answers on a connection go in order, so that second
wait delays other publishes: a connection on which it was fruitless does not wait again for 30 s.
When a slow disk made one of three nodes hand off 50 streams, the benchmark's producers saw no error,
and its readers 100 `NOT_LEADER_OR_FOLLOWER` in all.

**An old epoch is not fenced.** Kafka refuses a fetch that names an older leader epoch, because its
log may have been truncated since. We serve only what is saved, so we just answer.

**"Perhaps saved" has two codes.** `NOT_LEADER_OR_FOLLOWER` would make every client look for the leader,
but librdkafka takes it to mean "not written". `NETWORK_EXCEPTION` makes the Java client both retry and
refresh its metadata, but as far as we know librdkafka does not retry it. `REQUEST_TIMED_OUT` is retried
by both, with no refresh. Closing the connection works for all, and punishes its other streams. So the
Java client, which names itself in ApiVersions, gets `NETWORK_EXCEPTION`, and others
`REQUEST_TIMED_OUT`. Their retry comes to the same node, which forwards it.

**Two batches for one partition are refused,** as Kafka does. They could be saved apart, or only one of
them, and the answer has room for one offset.

**A node that is cut off closes its clients' connections,** since nothing else makes them ask another
node. Under the referee's `crash` workload at commit 2202b4a, shortened and at 3,000 messages a second,
with two nodes cut off in turn, the longest wait for an acknowledgment was 672 ms. (Its limit on p99
was missed: 347 ms on the affected streams. The machine was shared, with a load average near 30.)

## Gaps, and nodes that turn clients away

| error | the batch is |
|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | not stored by this attempt: the batch before it is missing. That one could still arrive, so the Java client, and one that gives no name, is told only when it has gone back and sent the batch again. Any other first has one batch failed with `INVALID_RECORD`, after 32 resends. librdkafka then raises its epoch and goes on. |
| `UNKNOWN_PRODUCER_ID` | not stored by this attempt: the partition does not know the producer, which should start again from 0. Said only to a client that gives no name. |

A producer begins at sequence 0. In a stream that was made again it may also go on from where it stood in the deleted one. Nodes keep 10,000 such positions, of their own and their peers'
partitions, until they restart. A producer whose position is not known, or whose batches a recovery gave up, is told of a gap.

While a leader has no room for more clients, a node that an idempotent producer asks for metadata names itself, and forwards.
When a node that is starting or cut off closes its connections, an administrative change that is under way first gets up to 30 s for its answer, or 5 s if the node stays cut off.

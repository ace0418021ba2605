# Two replicas

**The problem.** In Kafka two replicas survive the loss of one, and two is MirrorMaker's default. In Raft a majority of two is both, so such a stream stopped with either node,
while the status said that all was well.

| option for a request for two | |
|---|---|
| Refuse it. | MirrorMaker would fail with its defaults. |
| Give two, and warn. | Kafka's clients show no warnings. |
| **Give three, where three nodes are in service.** | Chosen. It costs half as much disk again, and gives what was meant. The answer has the real number. |

Replicas placed by hand are the exception. `kafka-reassign-partitions.sh --verify` compares the result with the plan, so a third replica would make a finished move look failed,
and someone who names nodes may have a reason to avoid the others. Existing streams are not grown either, because that would copy data unasked in the middle of an upgrade.

The status names all these streams, and stays healthy, as it does for [too few racks](cluster-racks.md): a cluster of one node, or a scratch stream with one replica, may be meant.

# The log is the memory of idle producers

This closes [W1](bugs/w1-forgotten-producers.md), and the loss in [W9](bugs/w9-librdkafka-dies.md).

**The problem.** A partition that had forgotten a producer stored its first message again. And since any unknown producer might be a forgotten one, librdkafka was let begin at any number after eight resends,
which could lose the batch before. Keeping everybody in memory for as long as their messages are retained would refuse ordinary use: a job that starts each minute fills a partition in 139 days.

| option | why not |
|---|---|
| A replicated index on disk | It is a second kind of stored data, to be copied, repaired, scrubbed and recovered. Every new producer would wait for a disk. |
| A fingerprint and offset for each idle producer, 8 bytes in place of 37 | It moves the limit from 200,000 to a million, and no further. |
| Idle producers written into the log as commands | Compaction keeps only batches, and finding one still needs an index. |
| **Search the log** | It is slow for a device, so devices must seldom need it. |

Only the last was built. A producer's last batch says all that its row did, and is retained for exactly as long as the promise lasts.

**Kafka's producers** leave memory after a day, as before. A retry has its original's timestamps, so the time index says where to begin (`ProducerRecall`).
A new producer that sends old timestamps, as a mirror does, would then read the whole log. So an ID says in which six hours it was given out (`ProducerIds`), and a recent one is never looked for.
That leaves 51 random bits: 1,000 new producers of one partition in six hours share an ID with a chance of 2 in 10^10, and 200,000 with one of 9 in 10^6.

**Devices** stamp a retry anew, so finding one means reading all that lies below the offset at which devices were dropped. The first plan dropped them like the others. A fleet that rests at weekends would then have caused
that reading each Monday. So they stay while their last message is retained, and the oldest eighth go only when a node refuses new producers or a partition has 125,000.
All who wait share one pass, which fills a Bloom filter, so that later newcomers do not wait.

**No producer begins anywhere.** The rule "an ID older than the partition may" was considered. It narrows the race to old producers, and keeps the loss for them.
Failing the batch loses nothing, but with no more than that each producer fails a message whenever its stream is made again.
So the replicas of a deleted partition tell their peers where its producers stood (`InheritedPositions`). A batch at just that position has had its predecessors saved, which is a proof and needs no resend.
Positions are not stored, since losing one costs only a failed batch. Any other gap that lasts for 32 resends fails one batch with `INVALID_RECORD`, after which librdkafka raises its epoch. A sequence error had killed it.

**What failed.** Producers were first dropped by the offset at which their last batch begins. Seeds 42 and 143 of `--crowds` trimmed a log in the middle of a batch, and a device was lost with messages still retained.

**Test.** `ForgottenProducerTest`, `InheritedPositionsTest`, `SequenceErrorsTest`. The simulator's checker now lets a producer go back only once its last batch is no longer retained, and lets none begin but at 0.

**Left.**

- No count tells a withdrawn batch from one that keeps going to another node. A race that repeats 33 times fails a batch, and can cause [N49](bugs/n49-librdkafka-renumbers.md)'s second copy.
- The search has been run only in the simulator, since on real nodes it takes a day to reach. A device that returns after it was dropped is told to try again until a pass has ended. So is a new device for which [the partition's filter](bugs/j44-new-device-waits-for-a-search.md) errs, once after each election.
  A pass has one read of 256 KiB under way. That was not measured: at an assumed 2 ms a read it takes 8 s for each GB, or 13 minutes for 100 GB.
- With `LogAppendTime`, the search for a Kafka producer needs [its clock and the leader's](bugs/j21-wrong-clock-hides-a-retry.md) to agree within half a day.

## Who leaves memory, and how the room is shared

Producers that have been idle for a day may leave memory, and the leader then finds them in its log.

| producer | leaves memory | when it returns |
|---|---|---|
| a Kafka client | if a node, or the partition, is over half full | Its retry is found by its timestamp, if the nodes' clocks agree within half a day. Its next batch may be [told of a gap](../docs/compatibility.md#what-a-producers-errors-mean) if a million messages have passed. |
| an HTTP device | likewise once its last message is gone. Before that, only if a node refuses new producers or the partition has 125,000. | It gets 503 while the leader reads the older part of the log. So do a few new devices, once for each leader. |

A node has memory for one producer for each 1,000 bytes of `--memory`, over all its replicas: 671,000 by default. A producer counts once for
each partition that it writes to, and a partition has room for 200,000. When there is no room, **new producers are refused**, with an error
that clients retry, and the node logs a warning. Known producers go on. So that nobody takes the others' room:

- A user may take two thirds of the room that other users leave, on each node and in each partition.
- A stream may take two thirds of the room that other streams leave, or six sevenths where users sign in.
- While a node is away, the others together give its partitions about as many new producers as it had room for, with the same shares.

A replica that moves brings its producers along, so the move waits until the new node has room for them, and the status names that node. Raise its `--memory`, or add a node, and drain the small one if that is not enough. A replica that a partition lacks may take
its node to twice its room, as far as the heap can hold that. This covers a move away from a node that is down, a recovery, and a node that has lost its disk. Beyond that these wait too, so do not give such a node far less `--memory` than it had. After a [recovery](../docs/recovery.md#a-lost-majority),
a partition forgets nobody until all who last wrote before it have been idle for a day.

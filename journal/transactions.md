# Transactions in two rounds

Kafka Streams with `exactly_once_v2`, Flink's exactly-once sink and Spring's transactions failed at their start. Kafka takes five rounds of replication for a transaction
(register, data, decide, markers, complete), and the next one backs off until the last has finished. With every fsync made, the same design would be slower than Kafka's.

## A marker names its transaction

Kafka's marker ends whatever its producer has open. So a late marker can end the wrong transaction, and the next batch must wait for the last marker.
Here a batch and a marker both carry a *serial*: the epoch, and how many transactions that epoch had before. It lies where other batches have their producer's key, so no client sees it.

| | Kafka's marker | a marker with a serial |
|---|---|---|
| the next transaction | waits for the markers | starts at once, and may overlap the last in a partition |
| a deposed coordinator's marker | needs a coordinator epoch in each partition | ends nothing |
| a late batch of the older protocol | joins the next transaction, or hangs | is a transaction of its own, and is aborted |
| the code that appends | checks markers and holds batches | knows nothing of transactions |

The first plan was to hold a batch at its leader until the earlier marker was appended. It was never built: with serials there is nothing to wait for.

## Nodes leave aborted batches out

Kafka sends them, with a list, and each client drops them. That cannot describe overlapping transactions, and HTTP and MQTT need the node to do it anyway.
So a Kafka client gets a marker in the place of each, and other readers an empty batch. Kafka clients got empty batches too at first, but librdkafka takes an answer that has nothing else for a message that is too large.

| where the aborted ranges are | for | against |
|---|---|---|
| all in the partition's state | simple | A snapshot travels whole, within 8 MiB. Twenty aborts a second are 12 million in a week. |
| an index beside each segment and object, as in Kafka | no second read | Repair, copying, compaction, recovery and the bucket would each need to carry it. |
| **the last 256 in the state, and older ones found by reading on to the marker** | bounded, and no new file | Old transactional data is read twice or more, and a long transaction is read to its end before its first batch is served. |

Compaction drops aborted batches and takes the transactional flag off committed ones. Their markers are then needless, and go by the rule for tombstones,
which already covers a replica that copies from several others.

## Storing while registering

This short cut was [removed after 0.4.0](bugs/j24-fenced-batch-is-stored.md).

A KIP-890 producer's batch is appended while its partition joins the transaction, and is acknowledged when both are saved. The commit is answered at the decision. That is two rounds.
If the coordinator refuses, the batch is an *orphan*. Its leader finds the stable offset standing still, asks the coordinator, and aborts it.

- Only a connection that the coordinator has accepted within the last second stores first. A producer that was paused and replaced asks first, and stores nothing. Nor can anyone use another's producer ID.
- The older protocol always asks first, to learn the serial. That takes a ReadIndex and no fsync. A deposed coordinator's answer would put the batch in a finished transaction, and so lose it.
- A transaction's partitions join from several nodes, a moment apart. With one batch in flight in the coordinator's log, the second waited for the first one's fsync: a third round. So it has up to eight.

## Storing once the coordinator has answered

After that removal a committed transaction took four rounds of fsyncs: the join, the batch, the decision and the markers. The join's fsync is not what keeps a fenced producer's batch out. The coordinator's answer is, and a ReadIndex makes that current.

So a KIP-890 batch asks for an *early* join, which is granted after a ReadIndex. The node stores the batch, and meanwhile asks again whether the partition has joined. That is answered once the join is saved. The batch is acknowledged when both are (`Admission`).

| | |
|---|---|
| A new coordinator lacks the join. | The second question gets a no, and the producer an error that means "unknown". Its retry joins again, and is a duplicate. If it never retries, the batch is an orphan. |
| The producer is fenced between the two questions. | The batch is acknowledged, and aborted with its transaction, as it was before. An error [brought J24 back](bugs/j24-fenced-batch-is-stored.md#it-came-back-as-a-race). |
| The second question is a `Verify`, and not the join again. | A join that is made again could be dated after a recovery which had dropped the batch, and the commit would then miss that. |
| Nothing is unsaved when the ReadIndex ends. | The grant says so, and there is no second question. |
| The older protocol, offsets, and coordinators of 0.5.0 | are as before. |

On 32 cores, with the sixteen producers of [the section on speed](#speed), three runs of each alternated. The later build has the other changes of its time too, and lacks the fix for [the race that a tester found](bugs/j24-fenced-batch-is-stored.md).

| | commits a second | p99, ms |
|---|---|---|
| 0.5.0 | 1,005; 1,051; 1,007 | 19.4; 18.6; 19.9 |
| a9d12d309 | 1,260; 1,273; 1,246 | 16.2; 15.7; 17.0 |

The aim was 1,400. Each of the three rounds takes about 3.8 ms, of which 2 are the fsync. The markers' round stays, since an answer before them [hides a commit](bugs/j15-read-after-commit-lacks-it.md) from its own producer (J15).

## A late EndTxn of the older protocol

It does not say which transaction it means (KAFKA-17754). It counts only on the connection that last added to the transaction, and in that connection's order.
From any other it gets a retriable error, so only a client that still waits can make it count. Two late requests on one connection can still pass, if the node has not seen it close.

## What was checked

| | result |
|---|---|
| `bin/simulate --transactions`, also with `--archive` | 320 seeds pass, 60 of them with a bucket: 15,000 faults |
| faults planted between the nodes and the simulated clients | Each of the four checks finds its own (`TransactionRunTest`). |
| faults planted in the coordinator, by hand: answers before the save; markers before the save; an owed marker denied; no guard against a late EndTxn | found by seeds 5, 19, 19 and 42 |
| Connect, librdkafka 2.0.2 and Streams in one pipeline, through a kill of each node | exact |
| Flink 2.2's sink with both ways of naming IDs, three failed tasks each and a kill of a node, by hand | 9,000 of 9,000 once each, beside 276 and 228 aborted |
| Spring Kafka 4.2, with three listeners' failures, by hand | 300 of 300 once each |

On three nodes of a busy machine, librdkafka published 35,000 to 56,000 messages of 1 KB a second in transactions of 10,000, against 57,000 to 85,000 without: each of its requests waits for the coordinator's ReadIndex.
A replay of 300 MB took 1.0 to 1.3 s while the state knew its aborts, and 1.4 to 1.9 s once markers had to be searched for.

## Speed

Sixteen stock Java producers ran transactions of three 1 KB messages back to back, and aborted a tenth. Three nodes had 32 quiet cores, data in memory, and 2 ms added to each fsync. Kafka made no fsync.
Each pair of rows alternated, for 30 s after 20 s of warm-up. A reader found every transaction whole or absent.

| | commits a second | p99, ms |
|---|---|---|
| Kafka's defaults | 306; 304; 311 | 72; 73; 70 |
| Keelson, e09c38d2 | 1,666; 1,638; 1,596 | 11.3; 11.7; 12.1 |
| Kafka with `add.partitions.to.txn.retry.backoff.ms=1` | 901; 828; 882 | 29; 32; 28 |
| Keelson, da882feb | 1,560; 1,618; 1,417 | 12.9; 12.0; 16.1 |

The aims were four times the first and 1.5 times the second. With one node's fsync at 2 s from the start of the warm-up, so with the hand-off untimed, one run had 1,605 a second and a p99 of 12.3 ms.
At 3041405b, with the fault 5 s into the timed part, one had 1,653 a second, a p99 of 12.7 ms and a longest wait of 343 ms.

## Wrong guesses

- A node's call to itself is answered on the calling loop, and the coordinators listen on shards. The simulator hid most of that, since its clients moved on to another node. It showed only as orphans that were never aborted, and on real processes nothing began at all.
- "A Kafka client never uses a sequence number twice." librdkafka does, after it aborts a transaction with a batch in doubt. The new message was acknowledged as a duplicate, and its transaction committed without it.
  A duplicate must now be of the same transaction as its original, and a transaction's first batch must have the same content, since a late batch may have taken its place. The simulated clients never gave a batch up, so only a recorded run on real processes found this.
- "Its coordinator has cleared a transaction's offset, so it cannot be late." It can wait for the group's coordinator afterwards, while the client retries elsewhere and commits ten more transactions. One seed in 800 found that (20474).
  The repeat counted as the latest commit, so its marker dropped the later transactions' offsets. One producer's offsets are now ordered by their transactions.
  A new coordinator of the group has also forgotten which markers it has had, so a repeated marker could apply such an offset. Storing the writer with every offset would end that, at a cost in memory for five million of them.
  Instead a transaction's offsets now pass [the rules for late requests](late-requests-dated.md), as every other commit does.
- A producer whose ID was unknown got a new one. After a restore it then went on from commits that the restore had undone. It is now fenced.
- "The end of a partition" had one meaning. MQTT's search for a retained message needs the true end, or it would give up on a message that lies behind an open transaction.

## A restore

Restore points are from different instants, so the cluster makes [consistent cuts](backup-and-restore.md#transactions). Another design was sketched and dropped: stamp each commit with a generation,
publish the last generation that is wholly in the bucket, and abort later ones at a restore. It never holds markers back, but compaction must stay behind that generation, and groups must keep the offsets that later ones replaced.

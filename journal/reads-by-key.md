# Reads by key

**The problem.** A model that tried 0.5.0 as a support desk would could not ask where a parcel is. One truck's day among 300,000 events took 72 s with `tail`
and grep, and 2.5 s with kcat. The aims: the latest value among 10 million keys with a p99 under 20 ms, and that day in under 0.5 s.

## The design

A read is a scan with a budget of a second and a cursor. It runs at each partition's leader, on the control loop and two threads of its own, and reads as a consumer does.
So it knows nothing of files or the bucket, and takes its turn in the throttle that protects publishes from replays. What it reads leaves a Bloom filter for each 128 KiB,
in a cache. A publish does nothing for it.

| weighed, and not built | why not |
|---|---|
| an index that publishes or compaction keep | It costs every stream, and is a format to keep. Most streams are never searched. |
| a map from each key to its offset | 12 to 24 bytes a key, against 3. It does nothing for a history. |
| searching only the key's own partition | librdkafka's default partitioner is not Java's, so "not found" would often be wrong. It is an option: `partition=home`. |
| filters on the node that was asked | Each node would copy and filter every log. That is how it works below feature level 7. |

The price: a first search reads the log, and so does the first after a change of leader.

## What makes the latest message right

- **Compaction can remove the message while the search goes back.** It does so only for a later one, so the search ends by going forward until a read reaches the end which that read reports.
- **An open transaction stops readers short of acknowledged publishes.** The search looks at what lies behind it. A plain message there is the answer. The oldest open transaction is known to be undecided. Any other is waited for.
- **A node may not know of new partitions,** so each call has the controller confirm the metadata.
- **Partitions have no common order.** Their milestones say whether a message came after a growth, and otherwise timestamps decide. A stream that grows from one partition has no milestone.

`bin/simulate --keys` compares each read with a model. Its first failure was the last point's limit: a publish that was sent to a key's old partition, and stored after the growth,
had a later timestamp than the next. Preferring the key's present partition would mend that, and be wrong for the five minutes in which a Java client has yet to hear of the growth.
So the rule stayed, the guide states it, and the model leaves such pairs unordered.

## The numbers

`keelson bench keys`: three partitions, 2,000 publishes a second, 2 ms added to each fsync. They are *rough*: three nodes and the client shared three cores of a busy machine, one run each.

| p50 / p99, ms | first build | parts of blocks, sooner confirmation |
|---|---|---|
| the latest of 10 million keys | 35 / 83 | 29 / 57 |
| a day among 300,000 events | 184 / 1,260 | 43 / 192 |
| among 3 million | 1,260 / 5,180 | 290 / 802 |

- **Bytes decide a history.** With publishes late, the throttle allowed 24 MB a second, and each hit cost 128 KiB. A filter now also names the part, of about one batch, for 4 more bits a key.
- **Round trips decide the latest.** The wrong guess was that the 20 ms between a node's confirmations were most of it. Each of two looks at the end also took two ReadIndex rounds, five with the last read.
  Now there are two, and the confirmation runs beside them.

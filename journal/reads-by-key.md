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
- **Partitions have no common order,** so a key that is in several is [ambiguous](bugs/latest-across-partitions.md). Milestones and then timestamps give only the likeliest.

`bin/simulate --keys` compares each read with a model.

## The numbers

`keelson bench keys`: three partitions, 2,000 publishes a second, 2 ms added to each fsync. They are *rough*: three nodes and the client shared three cores of a busy machine, one run each.

| first read; then p50 / p99, in ms | first build | parts of blocks, sooner confirmation | two ReadIndex rounds, not five |
|---|---|---|---|
| the latest of 10 million keys | 17,600; 35 / 83 | 13,500; 29 / 57 | 14,000; 29 / 62 |
| a day among 300,000 events | 2,590; 184 / 1,260 | 583; 43 / 192 | 976; 55 / 283 |
| among 3 million | 18,500; 1,260 / 5,180 | 11,500; 290 / 802 | 13,400; 384 / 1,280 |
| publishes' p99: alone; beside reads | 16; 20 to 25 | 29; 15 to 28 | 16; 17 to 24 |

A day meets its aim once there are filters, and the first read does not. **The latest value misses its aim.**

- **Bytes decide a history.** With publishes late, the throttle allows 24 MB a second, which is about what the first build got, at 128 KiB for each hit. A filter now also names the part, of about one batch, for 4 more bits a key.
- **What decides the latest is not known.** One guess was the 20 ms between a node's confirmations, which gained 7 ms at most. The next was five ReadIndex rounds. With two, and the confirmation beside them, nothing was gained.
  Untried: a partition's last messages have no filter, and each search is charged 128 KiB of the throttle to read them again. The benchmark has yet to run on a quiet machine.

## Large messages

With a key that has 800 kB in each of 32 partitions, 25 searches at once got mostly 503, probably because what searches hold is bounded for the whole node. The same user's searches of a stream of 300,000 small keys were refused too.
A bound for each user was tried and not kept: another user's searches of a small stream were refused neither with it (117) nor without it (64).

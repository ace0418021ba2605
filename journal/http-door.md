# The HTTP door: order, duplicates and memory

All timings here were taken on a 32-core machine that other builds were using (load average 10 to 55),
so they are rough.

## One request at a time

The Kafka door runs pipelined requests side by side. This one does not. A batch that overlaps what is
saved takes two rounds, since it is refused, trimmed and sent again, and a request behind it would
overtake the second round and get a 409 for a gap that is not there. RFC 9112 asks for sequence in any
case. Running them side by side was only reasoned about. `wrk` with 100 connections, 1 KB bodies, no
producer ID and one stream on three nodes got 42,000 publishes a second at a p99 of 5.8 ms.

The door never chooses a partition. A hash of the `Producer-Id` would be convenient, but when partitions
are added a retry would go to a stream that has not seen it.

## Bounds that were not bounds

The first version (6b949b7) counted bodies and unsent answers against two budgets, and its tests passed.
Then three attacks were tried on real nodes with the default 640 MB:

| attack | first version | now |
|---|---|---|
| 40 uploads that stop after 7 MB | that node refuses a one-byte publish | it is saved, in 14 ms or less |
| 300 readers, who do not read, of one 7 MB message that zstd has made tiny | the node dies, out of heap | it lives; another read there waits 6 s, a scrape 1.4 s |
| 2,000 listeners, who do not read, on a follower; then one 1 MB message | **the leader and the follower both die** | both live; another read on the follower waits 5 s, a publish 145 ms |

The wrong guess was that a read costs what it weighs when it is admitted. A waiting read weighs nothing
until the message comes, and then all of them weigh at once, on a different node. A compressed one
weighs nothing until it is unpacked. So (65675b6):

- Readers who wait at one place share one read, and are woken 32 to a cycle.
- A leader sends other nodes 4 MB of reads each 50 ms, and tells the rest to try again.
- A page is weighed again after it is rendered, and dropped if there is no room.
- Large things may use only half a budget, and a client that has held memory for 2 s is closed when
  others need it.

What remains is the last column: someone who may read can slow other HTTP readers of the same node by
seconds. Budgets are not kept for each user.

A test also found that one more page of events left after a permission was taken away, because the
gate was asked before a wait. It is now asked after.

# Where a publish waits on separate machines

**The question.** On one machine, [sending at once](fewest-threads.md) takes 1.6 ms off a lightly loaded node's p99, for more packets and wake-ups. Loopback charges little for those, and small virtual machines a great deal.
Does the gain hold there, and which stage has the time that two round trips and a sync do not explain? One machine cannot say, since it has neither their network nor their stolen time.

It takes twelve nodes, so that each has as many peers as in a large cluster, and so as few messages in a packet.

## The runs

Twelve nodes and four load machines, each with four shared cores, ran `bin/fleet`'s steps at 35,000 messages a second, with `FLEET_WARMUP=45 FLEET_SECONDS=40 FLEET_FAULTS='15 slow 12 2000'`.
Their network is a tunnel that runs on the same cores, and their speed varies from minute to minute. Each column is one run, in the order made, so differences of a few milliseconds in a p99 mean nothing. Times are in ms.

| | 6e7f0e5f | 0.3.0 | 6e7f0e5f, turns 2 ms apart | 6e7f0e5f, no spacing |
|---|---|---|---|---|
| a bare round trip just before: median; p99 | 2.8; 15.2 | 3.3; 10.3 | 2.8; 8.3 | 3.4; 25.6 |
| a bare round trip beside the load, in the fault | | | 2.9; 9.9 | 3.3; 20.6 |
| all streams | 10.5; 26.7 | 11.7; 26.2 | 12.8; 27.9 | 13.1; 33.2 |
| the slow node's streams, before its fault | 11.7; 27.3 | 11.7; 24.5 | 12.8; 23.5 | 11.7; 24.5 |
| **the same, with its disk at 2 s** | **13.4; 31.8** | **13.4; 31.8** | 13.7; 30.4 | 12.3; 29.2 |
| p99 to a consumer, in the fault | 45.9 | 53.5 | 44.0 | 42.1 |
| packets a second, in and out of a node | 15,700 | 12,600 | 9,200 | 13,500 |
| cores: the node; all else on its machine; stolen | 0.73; 1.13; 0.27 | 0.63; 1.02; 0.27 | 0.56; 0.92; 0.20 | 0.73; 1.06; 0.49 |
| leaders that moved, beyond the slow node's 17 | 16 | 0 | 17 | 35 |

Every run passed its check. **The gain does not show on the slow disk's streams.**

## The stages

These are the means of `keelson_publish_stage_seconds` over the eleven other nodes, in the first run before the fault.

| a turn | a mailbox | a slot for a sync | the sync | one follower, there and back | the commit |
|---|---|---|---|---|---|
| 0.14 | 0.12 | 0.65 | 2.95 | 8.0 | 6.8 |

So the waits that Keelson chooses come to little over a millisecond. A follower's 8.0 less its slot and its sync leaves 4.4 for the way there and back, with a turn and a mailbox at each end.
The bare round trip's median hides its long tail, which a mean includes. A commit takes the quicker of two followers. On a slow disk's streams there is only one,
so its mean goes from 6.8 to 8.0, which is most of what the fault adds to the median, and every stall of that one machine reaches the p99.

## What we had guessed

That the tunnel, at a core for 15,000 packets a second, was queueing, so that fewer packets would be quicker. With 41% fewer, the commit took 8.1 and not 6.8. A bare round trip beside that load was hardly slower than without it.

## What is left

- In the fault a publish needs three particular machines to be running, and each loses a twentieth of its time or more to its host. [The bare model](floor-on-machines.md) shows what a second sound follower is worth.
- In all three runs of the new build, a node with no fault decided that it was losing packets, and gave up its leaders (F17). In the one run of 0.3.0 none did. Whether that is the build or the minute is not known.

## What each stage times

| `stage` | is the time | when it is long |
|---|---|---|
| `turn` | for which a thread does not look at its sockets | The node is busy, or its threads wait for cores. |
| `mailbox` | that a task waits for its shard | likewise |
| `forward` | from a publish's arrival at a node that does not lead, to the leader's answer | What exceeds the leader's `commit` is the network. |
| `queue` | from its arrival at the leader to its append | The leader is short of memory, or is handing off. |
| `sync_slot` | from an append until its sync is asked for | Earlier syncs are slow. |
| `sync` | from then until the shard hears of its end | What exceeds `keelson_fsync_duration_seconds` went on waking threads. |
| `follower` | from sending an entry until the follower has acknowledged it | What exceeds the followers' `sync_slot` and `sync` is the network, and both nodes' `turn`. |
| `commit` | from a publish's arrival at the leader to its answer | What a client sees beyond this is its own network, and `turn`. |

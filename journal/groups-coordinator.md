# Consumer groups: Kafka's coordinator library, or our own

A group's coordinator must run on the node's one loop, replay from a seed, keep to bounds, and move
to another node whenever a disk is slow without the consumers noticing. Kafka publishes its own as
`kafka-group-coordinator` 4.4.0, so that was tried first.

## The trial

A throwaway program of about 40 lines built a `GroupCoordinatorShard` with a map for its timer and
a list for its log, and drove joins, syncs and commits from one thread. A second shard replayed the
list, as a successor would. It ran twice, on a machine busy with other work, so times are rough.

| question | found |
|---|---|
| Does it run on one thread, with our timer and our log? | Yes, and it started no thread. |
| Dependencies | 13 more jars on the trial's class path, 5.0 MB. It loaded classes from 6 of them. |
| First join, sync and commit | 380 and 407 ms; 1,601 classes, 846 of them from `kafka-clients` |
| Memory | 2.7 KB for a group of one member and ten offsets |
| Expiry sweep over 10,000 such groups | 8 to 15 ms, in one call that cannot be cut up |
| Member IDs | `UUID.randomUUID()`, in `ClassicGroup`: different in each run |
| A hand-off between a join and its sync | The join wrote no record. The successor answered the sync with `ILLEGAL_GENERATION`, and then gave out the same generation number again. |

So it embeds more easily than expected, and its size and memory would have been acceptable. Three
things decided against it.

1. It saves a generation only once it has an assignment. That is sound where coordinators seldom
   move, but ours move for every slow disk, and each move during a rebalance would start another.
2. A seed would not replay, because member IDs order the members.
3. Its public methods offer no way to list the live state, since Kafka leaves compaction to the
   log cleaner. We would have kept a second copy of every record in order to write snapshots, and
   to bound memory. With loading, holding answers until saved, and forwarding, which we need either
   way, the library would have replaced only the rebalance and the offset calls: under 1,000 lines.

What we gave up is the new consumer protocol (KIP-848), share groups and streams groups, which the
library has. Clients still default to the classic protocol. If KIP-848 is wanted, try the library
again for those groups alone. ([That was done later.](groups-consumer-protocol.md))

## What was built

- **Everything is a keyed fact**: a group's phase and generation, each member, each offset. They
  are written in an order in which any prefix makes sense, so a successor continues a rebalance.
- **One batch in flight, retried until saved.** Facts can be written twice, so there is no
  rollback. The price is that a commit may wait for two fsyncs. Pipelined batches were only reasoned
  about: a refused one in the middle would need a rollback or a reload.
- **Compaction writes the live facts again**, 64 KB at a time among the live changes, and then
  trims. There is no snapshot format, and nothing to recover if it is cut short.
- **Forwarding is addressed to a tenure, not a node.** The first idea was to send to whichever node
  leads and retry what it refuses. On paper that reorders: a node refuses commit 1 just before its
  tenure begins, takes commit 2, and the retry of 1 then moves the offset back. A coordinator that
  has refused once refuses for ever, so resending in order is safe.
- **The forwarding node draws a new member's ID**, or a join that is sent twice would leave a ghost
  member for the rebalance to wait for.

## What a hand-off costs

In the simulator (`MovingCoordinatorTest`, 2 ms fsyncs), one member commits every 3 ms while its
coordinator's disk goes bad, the stream moves, the disk heals and the stream moves back. No request
fails, and the generation stays.

| coordinator's disk | commits | p50 | p99 | longest |
|---|---|---|---|---|
| 2 s an fsync | 20,023 | 2.5 ms | 3.1 ms | 8.0 ms |
| frozen | 10,382 | 2.5 ms | 3.1 ms | 8.0 ms |
| loses power for good (clients on another node) | 5,334 | 2.3 ms | 209 ms | 368 ms |

On three real nodes (tmpfs, 2 ms added to each fsync), a throwaway Java consumer called `commitSync`
in a loop. Each row is one run on fresh nodes, with a load average of 15 to 30 from other work, so
these are rough. The fault column covers the 10 s in which the coordinator moved. The generation
stayed at 1 throughout.

| fault | offsets in the group | healthy p99, longest | fault p99, longest |
|---|---|---|---|
| 2 s fsync; 128 KB of slack before a compaction | 1 | 4.5, 11 ms | 3.5, 38 ms |
| 2 s fsync; 32 KB of slack, which was kept | 1 | 3.0, 10 ms | 3.9, 27 ms |
| stalled | 1 | 5.1, 23 ms | 6.8, 30 ms |
| 2 s fsync | 2,000 | 4.6, 9 ms | 7.5, 43 ms |

So a real hand-off does hold up the commits in flight, by some tens of milliseconds. The likely
cause is that the successor loads the stream with code that has never run; it was not profiled.
Followers that kept the table up to date would remove the load, at three times the memory. That was
not built, and a full 32 MiB stream was not timed.

## Do the tests notice?

Each rule was broken in turn, and the package's tests run.

| broken | fails |
|---|---|
| answer before the change is saved | `OffsetsTest`, `CompactionTest` |
| answer a read without asking a majority | `deposedCoordinatorTellsNoStaleOffset` |
| trim before the copies are saved | `CompactionTest` |
| pass `NOT_COORDINATOR` on to the client | `MovingCoordinatorTest`, `CompactionTest` |
| return the offsets of a deleted topic | `offsetsOfADeletedTopicNeverApplyToItsNamesake` |
| a resent join gets another member ID | Nothing at first: the test waited out the ghost's session. Now `successorFinishesTheRebalanceThatItInherits`. |

`CompactionTest` has passed 200 seeds (`-Dseeds=200`). An earlier run failed 18 of 100 with a
refused fetch, and the 7 looked into were alike: after a power cut, a node was ready with metadata
older than the groups' topic, and answered `NOT_COORDINATOR`. A real client then sends
FindCoordinator, which brings the node up to date; the simulated one now does too.

## What real clients showed

- librdkafka retried a transactional FindCoordinator refused with `INVALID_REQUEST` until it timed
  out. It now gets `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`, and prints our message.
- kafkajs took 35 s over a story that took the others 4. It sends everything, even its LeaveGroup,
  to a dead coordinator until its retries run out. No server can help that; the test shortens them.

## What clients see when a coordinator moves

- Any node takes any group's requests. When a coordinator moves, the group keeps its generation, and only a change
  that is over a second old by then gets `NOT_COORDINATOR`, on which clients ask again. Requests wait while the new coordinator reads the partition that the group
  shares with others, so the wait grows with the number of offsets.
- With no coordinator, an OffsetFetch from librdkafka gets `COORDINATOR_LOAD_IN_PROGRESS`, since it would not be repeated after `NOT_COORDINATOR`. Leave `client.software.name` as it is, by which it is known.
- A topic is said to be unknown only with the controller's word, and is otherwise `COORDINATOR_LOAD_IN_PROGRESS`. A commit that gives a topic's ID never reaches a later topic of that name.
- A deletion, or a removal of members, that a coordinator may have carried out before it lost its place gets `REQUEST_TIMED_OUT` rather than a refusal. A commit gets `NOT_COORDINATOR`.

`__consumer_offsets` is created on first use, with a partition for each node and eight at least. For Java's client, which drops duplicates, each node lists the groups of all its replicas.

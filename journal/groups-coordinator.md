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
   way, the library would have replaced only the rebalance and the offset calls: about 700 lines.

What we gave up is the new consumer protocol (KIP-848), share groups and streams groups, which the
library has. Clients still default to the classic protocol. If KIP-848 is wanted, try the library
again for those groups alone.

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

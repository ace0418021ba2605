# One account for state

**Problem.** Each room for state was safe alone, and their sum was not ([SG7](bugs/sg7-rooms-pass-the-heap.md)). All figures are MiB of heap, by arithmetic.

| `--memory` | all state may take | the most replicas | producers | the other rooms, with reserves |
|---|---|---|---|---|
| 256m | 62 | 40 | 26 | 93 |
| 640m | 228 | 186 | 64 | 232 |

**Options.** Only the last was built.

| option | why not |
|---|---|
| smaller rooms | Each would have a fifth of its size, also on a node with ten partitions. |
| refuse when this node is full | Three leaders each admit a third, and a failover puts it all on one. |
| guess the followed partitions from the led ones | In a large cluster many nodes lead none. |
| **one account, and nodes tell each other** | It needs a new message. |

**The rule** (`StateAccount`). A node counts each internal partition of which it has a replica, at the size that its leader last gave, with the room's reserve. What is left of the heap for state is *free*.
Ten times a second, each room's limit becomes what it holds, a thirty-second of its full size, and its part of the least that any of its nodes has free, up to its full size. The shares of users, the reserves and the status's warnings follow that limit. For a group that exists, its own and its owner's share go by the full size. Loading never asks.

**What the first sketch got wrong.**

- Producers could take the last free byte, and every group and session was then refused. So replicas and producers leave each room a third more than it holds, and a thirty-second of its full size.
- With the limit at what a room holds, each use of MQTT's reserve raised the limit, and so the reserve. With nothing free, a limit now never rises.
- That third was less than what replicas are admitted without, so [a crowded node stopped its groups](bugs/nr3-crowded-node-stops-groups.md). And a narrowed room always looks full, so it [dropped deleted streams' offsets](bugs/nr1-narrowed-room-drops-offsets.md).
- The reserve for open transactions shrank with the IDs' room, so [other state stopped known producers](bugs/sg11-other-state-stops-transactions.md). It is now always kept.

**What is left.**

- Other state can cut a room's growth to a thirty-second. Nodes of 256m that were full of producers and partitions took 9,200 partitions where 0.6.0 took 11,200. They then opened 4 of 17 share groups on six partitions, and refused a retained message of 100 KB. 0.6.0 took all of those.
- In a narrowed room, idle transactional IDs are forgotten after an hour, as in a full one. New IDs would otherwise be refused for a week.
- All rooms see the same free heap, so together they can pass it by what they grow in 100 ms.
- A leader of 0.6.0 reports nothing, and a node that is down is not asked. State that was admitted meanwhile, or before `--memory` was lowered, still loads.
- Queues are counted where they are led, and their windows on followers. A node that takes over others' queues can pass its room for them.
- The metadata's first 6 MiB narrow the rooms, but are never refused for them.

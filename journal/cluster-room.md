# Room for administrators

**The problem.** A user who could manage only `own-*` named 17,659 long topics in Metadata requests, and filled the metadata in 18 s. The administrator could then add no stream,
user or quota. The first consumer group hung, because its topic could not be created. The status said that all was well.

| option | |
|---|---|
| A quota of streams for each user. | It also protects users from each other. But each stream needs a stored owner, and so a feature level, and someone must choose the number. |
| Raise the limit. | A snapshot must fit in one batch, and any limit can be reached. |
| **Tiers.** Ordinary users get 80%, administrators' streams 94%, accounts 100%, and Keelson's two topics are never refused. | Chosen. Nothing new is stored or configured. |

The node that is asked says whether the user is ordinary, in a field that an earlier release ignores. So the reserve holds once that node and the controller are both upgraded.

**Relatives.**

| shared | could one user exhaust it for good? |
|---|---|
| the nodes' replicas | Yes: 51,199 partitions take only half the metadata. The same 80% now applies. |
| the audit log | Yes, slowly: each change is kept for 400 days. A cap on its size was tried and taken out, because whoever can set the cap, or make changes under it, can push out the records of what they did. |
| consumer groups | One user can fill the eight partitions, but an administrator can delete groups. There is no reserve. |
| producer ids | No. They are random, and [eviction](stream-forgetting.md) takes from the partitions that have most. |
| pending deletions | No. Each is smaller than the partition that it replaces, and counts towards the same 80%. |

**Other clients meanwhile.** Three secured nodes, and three publishers at 50 a second, timed open-loop. The figures are rough: the machine was busy with other work.

| | streams made | p99 before, ms | p99 during, ms | longest, ms |
|---|---|---|---|---|
| before the change | 17,659 in 18 s | 8 | 231 | 376 |
| with the tiers | 14,093 in 15 s | 7 | 95 | 153 |
| and 20 topics in each of an ordinary user's commands, in place of 500 | 14,048 in 36 s; in 35 s | 10; 8 | 29; 28 | 90; 56 |
| and names checked by Kafka's loop, on a busier machine | 14,048 in 36 s | 8 | 37 | 133 |

That still misses 20 ms. Part of the rest is the collector, which copied the new replicas every four seconds, for 8 to 34 ms on each node. The regular expression that checked
names had been a sixth of the samples on the asked node's loop, but any gain from replacing it was lost in the noise.

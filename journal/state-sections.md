# A partition's state, in sections

**The problem.** `PartitionState` had 1,088 lines. Its commands met in five switches, and its snapshot's fields in two long methods, so each new feature edited them all.

**Now.** Each `Section` owns its values, its family of commands and its tagged fields. `PartitionState` counts batches, keeps one queue of uncommitted changes, and applies them in the log's order.

| choice | why |
|---|---|
| One queue, and not one for each section | An `Untrim` reads the archive's index, a `Floor` reads the start, and producers are forgotten between batches. |
| Sections name their fields, and `SnapshotFields` sorts them | The tags of different sections interleave, and must be stored in rising order. |
| Batches, epochs, the digest and transactions stay with `PartitionState` | They have no commands. A plain batch makes no object and calls no interface. |
| The spread, the fences, the seal and the oldest settings are one immutable `Gates` | A leader reads them for every publish. Four sections would be four more objects to visit, and most partitions share `Gates.OPEN`. |
| A section claims its commands | In the first version each command found its section. That made a cycle of eleven classes, which `ArchitectureTest` refused. |
| `ProducerStates` stays whole | It is one table with its encoding, and every part reads its rows. The uncommitted producers, which were mixed into `PartitionState`, are now `ProducerSection`. |

**Checked.** Eight seeds each of five kinds of simulated run (plain, archive, transactions with restores, crowds, recoveries) have the same digest of all frames before and after the split.

**Cost.** Each replica has five more small objects, and the code is longer. No time was measured.

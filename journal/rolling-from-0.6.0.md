# An upgrade rolls only from 0.6.0 at level 7

**The problem.** Fourteen features of level 7 could be off, for the sake of a running node of 0.5.0, and some of those branches decided safety: whether a deletion can be undone, and whether a coordinator judges late writes. Beside such a node kafkajs could lose messages, and no new node could prevent it ([UC1](bugs/uc1-kafkajs-drops-a-retry.md)).

**The options.**

| | for | against |
|---|---|---|
| Keep rolling from 0.5.0 | One upgrade fewer for its users | UC1 stays, and each fix must be right at three levels |
| Roll from 0.6.0 at level 6 too | No raise first | Every branch stays, since level 6 lets a node go back to 0.5.0 |
| **Roll only from level 7, and migrate the rest** | The branches go | A cluster at level 6 raises first, or stops once |

**What changed.** `Migration` ends at level 7, and the lowest wire version is 7. A node of 0.6.0 counts as one that does not migrate, so below level 7 it is refused a link, with the steps in the message.

**What had to stay.**

- While a migration gathers, the nodes may go back. So packing, spares and wider coordinators wait for its end.
- The raise to level 7 made an opening, from which MQTT's old subscriptions get a stream that was granted meanwhile. A migration serves before it ends, so it now makes one at its beginning too.
- Whatever reads older data: narrowed sessions, the logs of a stream that 0.5.0 deleted, and unpacked objects.

**Tests.** Those of raises moved from levels 6 and 7 to 7 and 8. Those that showed a feature being off at level 6 went with the branches. `MigrationIT` also starts from 0.6.0 at level 6.

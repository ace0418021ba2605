# A replica's standing

**Problem.** `Replica` answered `takesPart`, `mayElect`, `accepts`, `canVote`, `isFenced`, `isDeleted` and `isInDoubt` from five flags in two classes. Nothing said which of their combinations could occur.

**Choice.** One field holds a sealed `Standing`: `Comparing`, `BelowFloor`, `Trusted`, `Fenced` or `Deleted`. Each has only its own data, so a trusted replica keeps no `LogComparison`.

Two gates stay outside it, because they are not the replica's own state, and it keeps no flag for them.

| gate | is a fact of | why it is not a step of the same ladder |
|---|---|---|
| `mayCommit` | the node, and the present instant (`RecoveryFence`) | It must turn false during a pause, when no code runs that could change a field. |
| `awaitsRecovery` | the partition's assignment and voters | A leader can be below its floor and yet take publishes, since its disk need not be in the majority. To order the two would make publishes wait for that disk. |

**Check.** Of the simulator's first 40 seeds, 38 have the same digest as before, and all pass.
Seed 26 differs because `isRoutine` used to read a flag that only `takesPart` set, so a replica's first message always woke it. With that flag put back, its trace is the same. Seed 19 has the same trace, but some frame's bytes differ, which was not traced.

# A replica's standing

**Problem.** `Replica` answered `takesPart`, `mayElect`, `accepts`, `canVote`, `isFenced`, `isDeleted` and `isInDoubt` from five flags in two classes. Nothing said which of their combinations could occur.

**Choice.** One field holds a sealed `Standing`: `Comparing`, `BelowFloor`, `Trusted`, `Fenced` or `Deleted`. Each has only its own data, so a trusted replica keeps no `LogComparison`.

Two gates stay outside it, because they are not the replica's own state, and it keeps no flag for them.

| gate | is a fact of | why it is not a step of the same ladder |
|---|---|---|
| `mayCommit` | the node, and the present instant (`RecoveryFence`) | It must turn false during a pause, when no code runs that could change a field. |
| `awaitsRecovery` | the partition's assignment and voters | A leader can be below its floor and yet take publishes, since its disk need not be in the majority. To order the two would make publishes wait for that disk. |

**Check.** The simulator's digest of the first 12 seeds is unchanged. That of the first 60 is not, nor that of 40 runs with recoveries, though all pass. The first difference was not traced.
Two differences are known. A fenced or deleted replica is no longer also in doubt. And whether a message is routine no longer depends on whether `takesPart` has been asked before.

# NR2: A spare could lack more than the membership said

**Found by** a tester, a model, by reading [the change that lets a new leader begin a swap at once](../time-to-hide.md#what-changed), before any release had it. A scripted test of Raft shows it. No real node has.

**How it showed.** A and B saved a message that C lacked. A started the spare D after it, and failed before B had heard of that commit or of D. B was elected, and added D again at its own, earlier commit index. D kept its log.
B then let D take A's vote, since B and C both had all up to the start that B had named. Of the new voters only B had the message, so with B away too the partition would have had no whole log.

**Cause.** The rule for spares takes the membership's index for what a spare lacks. That was true while a leader had to commit first, since its commit index was then beyond every earlier leader's. The model makes each spare only once, and so could not show it.

**Fix.** The named start counts only if this leader has itself given the spare that start, or if it was named after a commit in this term or the one just before. Otherwise the other voters must have fsynced all entries of earlier terms (`Leader.lastIndexLackedBy`).

| option | why not |
|---|---|
| Doubt every spare that this leader has not started | It was built first. A slow leader adds spares and then hands off, so two slow disks were hidden about 1.5 s later, and `SpareSpeedTest` failed. |
| Trust every start that was named after a commit | A leader in between, whose own change was lost, can have started the spare later. |
| The spare reports its start, or starts again | A spare on 0.6.0 would do neither. |

**Tests.** `SpareRulesTest.spareThatAnEarlierLeaderStartedNeedsHoldersOfAllThatItReallyLacks` and `spareThatALeaderInBetweenStarted…`.

**Cost.** If the leader changes twice while a spare is made, or skips a term, its swap can wait for one more fsync of a slow voter.

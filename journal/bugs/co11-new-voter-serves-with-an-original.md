# CO11: A new voter served with the original of a clone

**Found by** `RestartModel`, once it had moves. The simulator then showed it in the code.

**How it showed.** A's clone compared its log with B's and C's, and took part. The partition then got the replicas D and E, which could not reach the clone. They saved a message with the original, and the clone elected a log without it, together with B and C.
The controller was down, or it would have told the original of its clone.

**Cause.** A comparison makes the voters of its time remember the clone. Later voters were told nothing.

**Fix.** Just before a leader gives a learner a vote, it asks a majority of the voters which runs of the members they know, and passes those on (`Introductions`). The learner saves any that it has not met (`HeardRuns`), and shows them in its handshakes, so the original gives up its votes.
The leader's own meetings are not enough: it may have been out while the clone compared logs with a witness.

**Cost.** Two round trips for each new voter, and a write if a run is news to it. It takes wire version 6, so a node of 0.4.0 neither tells nor is told.

**What is left.** The model takes the question and the change for one step. A clone that meets a voter and ends its comparison in the milliseconds between the two is not passed on. The leader asks again if it has met any new run meanwhile.

**Test.** `RestartRuleTest.originalDoesNotMisleadReplicasThatWereAddedAfterItsCloneRan`. The model no longer leaves the case out, and loses a message without either half of the rule.
`originalDoesNotMisleadNewReplicasOnTheEarlierRelease` is expected to fail. No test hits those milliseconds.
A search in the simulator found no loss there. Its 88 runs started a clone from 250 ms before the change to 50 ms after, cut off from the newcomer, with three or five replicas and the controller down.
Wherever the newcomer then saved a message with the original, the clone was still waiting to compare logs, and elected nobody. A clone with a witness was not tried.

## Given up: nodes of 0.4.0

A node of 0.4.0 cannot save what it would be told, so the only defence is to give it no vote. That was tried. The test's partition then never got its new voters, so in a rolling upgrade no replica could be rebuilt on a node that is not yet upgraded.
To withhold the vote only when there is a run to pass on would be no better, since every upgraded node has restarted. And no change can make a leader of 0.4.0 ask.

The milliseconds between the question and the change are not given up. To close them, the voters would have to name their runs again as they accept the change. That has not been tried.

# NB1: a leader that takes nothing was not called stalled

**What showed.** `bin/simulate --archive --seed 8002309`, at e235e61b1: a healthy stream saved nothing through one node. A deleted stream had been restored just before all nodes lost power, and the controller stayed down.

**The cause.** The restored stream's leader [waits for the controller](../hidden-streams.md) before it lifts the seal, and holds publishes meanwhile. Stalled partitions may fill only half of a node's budget for unanswered publishes.
But a partition was never called stalled while its Raft group was well, since only flow control could then hold it up. Two later reasons to take nothing, the seal and a recovery that lacks voters, had not been added to that rule.
So one stream's publishes filled the budget, and every other stream's were refused. Nothing was lost.

**The fix.** `QuorumHealth.awaitsOnlyCredit` is false in both cases. `NeighboursTest.restoredStreamThatWaitsForTheControllerHoldsUpNoOther` saved none of 1,000 messages without it. The recovery's case has no test of its own.

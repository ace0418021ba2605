# F17: Promises 10, 14 and 17 hold in their tests only at the chosen seeds (open)

**How it showed.** At other seeds a node with 5% loss still led after 2.5 s, a starved node kept its clients for 4 s, and an overload gave unknown outcomes.

`SickNodeTest.newReplicaDoesNotExcuseHeavyLoss` misses its 2 s at 4 of 30 other seeds, so a change elsewhere can make it fail.

**Cause.** Not traced.

**Fix.** Not yet tried.

**Test.** `UnfitLeaderTest.nodeThatLosesPacketsGivesWayInTimeAtEverySeed` shows the first, and is expected to fail.

**Cost.** None so far.

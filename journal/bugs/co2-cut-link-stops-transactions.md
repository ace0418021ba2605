# CO2: One cut link stops transactions

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With only the link between a partition's leader and the coordinator cut, a commit timed out.

**Cause.** Calls to coordinators were not relayed.

**Fix.** They are now, and so are `VOUCH` and `RETURNED`. They need no order.

**Test.** `TransactionsTest.aNodeThatIsCutOffFromTheCoordinatorReachesItThroughAThird`, `WitnessTest.operatorsWordReachesItsNodeAcrossACutLink` and `ReturnedMessagesTest.messagesReturnThoughTheirNodesAreCutOffFromTheLeaderThatTakesThem`.

# CO6: Many descriptions showed healthy partitions with no leader

**Found by** a tester, a model, on 0.4.0.

**How it showed.** At 700 descriptions a second through seven nodes, 7 to 9% said `no_leader`.

**Cause.** A node remembered 4,096 queries for 6 s, and gave any more an empty answer.

**Fix.** A full table forgets the oldest query that has been answered. Every neighbour has seen that one, so it cannot circle.

**Cost.** None.

**What is left.** Over 4,096 queries that are all under way still get empty answers. A node begins at most 32, so that takes over 128 nodes.

**Test.** `ClusterQueryLimitTest.thousandsOfQuestionsThroughManyNodesAreAllAnsweredInFull`.

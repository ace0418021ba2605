# UF3: A sick leader did not withdraw beside a disk that was called slow

**Found by** a tester, which is a model, in seed 900753 of 0.5.0. This is one cause of UF3; the other is not this page's.

**Cause.** A sick leader that cannot catch its successor up withdraws, but only if the other voters are a majority that could each lead. A disk keeps the label `slow` for five seconds after it has recovered, and one at 100 ms keeps it for good. Either kept the sick leader in place.

**Fix.** One follower must be able to lead. The rest of the majority need only a disk that has not stalled.

| in the simulator, 12 seeds, a follower at 100 ms | from the verdict until the node leads nothing, before | after |
|---|---|---|
| the leader's links carry 30 kB/s | over 10 s in all | 375 ms |
| the leader loses 30% of its packets | up to 1,650 ms | up to 75 ms |

**Test.** `UnfitLeaderTest.leaderWhoseConnectionsAreTooNarrowIsReplacedThoughAFollowerIsCalledSlow`. The seed itself means another run on this commit, and was not replayed.

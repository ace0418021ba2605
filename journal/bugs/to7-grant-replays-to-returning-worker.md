# TO7: A grant replays a stream to a worker that was away

**Found by** a tester, a model, after 0.4.0.

**How it showed.** It repeated its SUBSCRIBE, and got 50 old jobs.

**Cause.** Every SUBSCRIBE counted as joining. And a share did not record when it was last denied a stream, so a worker that joined read a newer stream from its start, and an older one from its end, which skipped what had followed the grant.

**Fix.** Only a new subscription joins. A share keeps its members' latest denial (`ShareHorizon`), and takes a start in a partition only from a member that has searched from there.

**Cost.** One more search and report when a share gains an old partition. A keeper or a member on 0.4.0 goes by the old rule.

**Test.** `MqttRightsTest.aWorkerThatRepeatsItsSubscriptionAfterAGrantGetsNoOldJobs`, `aWorkerThatJoinsAfterAGrantGetsNoOldJobs` and `aWorkerThatJoinsAfterAGrantGetsTheJobsThatFollowedIt`.
In `MqttSharesTest` workers come and go at random. It showed that a returning worker's own, older denial must not count.

# TO7: A grant replays a stream to a worker that was away

**Found by** a tester, a model, after 0.4.0.

**How it showed.** It repeated its SUBSCRIBE, and got 50 old jobs.

**Cause.** Every SUBSCRIBE counted as joining.

**Fix.** Only a new subscription does.

**What is left.** A new worker still gets them, since a share does not record when it was last denied a stream. To begin at the end would skip what followed the grant.

**Test.** `MqttRightsTest.aWorkerThatRepeatsItsSubscriptionAfterAGrantGetsNoOldJobs`. `aWorkerThatJoinsAfterAGrantGetsNoOldJobs` is expected to fail.

# DE19: One dead partition stops a shared subscription

**Found by** a tester, a model, on 0.4.0.

**How it showed.** No worker that resumed got the healthy partition's job.

**Cause.** A member needed every partition's end, and was closed otherwise.

**Fix.** Each cursor begins once its own end is found. The keeper deals out the partitions that any member names, since their lists may now differ.

**Cost.** None.

**What is left.** A SUBSCRIBE that is new still needs every end.

**Test.** `MqttLostStreamsTest.aSharedSubscriptionGoesOnBesideAPartitionThatIsDown`.

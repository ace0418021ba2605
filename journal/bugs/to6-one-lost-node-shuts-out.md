# TO6: One lost node's return shuts out new sessions

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** After cleanup had been resumed, every client that asked to resume an unknown session was closed.

**Cause.** They waited for the adoption of a displaced topic that had no majority.

**Fix.** They wait only while cleanup is paused.

**Test.** `MqttMergeTest.oneLostNodeThatReturnsAfterCleanupHasResumedShutsNoClientOut`.

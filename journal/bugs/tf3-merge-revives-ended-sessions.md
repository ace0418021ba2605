# TF3: A merge revives ended sessions, and publishes their wills

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A device came back after a recovery and left in good order. The merge then published its old will.

**Cause.** A session was adopted if there was none of its name just then.

**Fix.** The leader also reads its own log, and adopts no key that has a record or a tombstone there.

**What is left.** A tombstone goes ten minutes after its segment of 2 MiB is compacted. A later merge does not see it.

**Test.** `MqttMergeTest.sessionThatItsClientHasEndedSinceTheRecoveryDoesNotReturn`.

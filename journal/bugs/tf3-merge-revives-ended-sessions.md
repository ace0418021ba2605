# TF3: A merge revives ended sessions, and publishes their wills

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A device came back after a recovery and left in good order. The merge then published its old will.

**Cause.** A session was adopted if there was none of its name just then.

**Fix.** The leader also reads its own log, and adopts no key that has a record or a tombstone there.

**Given up.** A tombstone goes ten minutes after its segment of 2 MiB is compacted. A later merge does not see it. That takes an operator who has resumed cleanup, and so has given the lost nodes up.
No fix is possible in bounded room. Those nodes may return at any time, and until then nobody knows which names they have, so every client id that has ended would have to be kept for good, random ones too.
To adopt nothing after cleanup is resumed would lose the sessions of all clients that have not come since. `sessionThatEndedLongBeforeTheMergeDoesNotReturn` is expected to fail.

**Test.** `MqttMergeTest.sessionThatItsClientHasEndedSinceTheRecoveryDoesNotReturn`.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

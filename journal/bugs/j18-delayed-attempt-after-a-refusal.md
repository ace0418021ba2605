# J18: A delayed attempt at a refused message is stored later

**Found by** a model, by reading.

**How it showed.** A message is refused as too large, the limit is raised, and an earlier attempt that was delayed on its way is then stored.

**Cause.** The attempt reaches its first node only after the change.

**Fix.** None is possible. A delayed attempt and a resend on purpose are the same bytes at the same time, and the resend must be stored. To bar the number for good would also bar the next message, which takes it.

**Test.** `SavedRetryTest.attemptThatIsDelayedUntilTheLimitIsRaisedStaysOutAfterARefusal` is expected to fail.

# QE6 and QE4: A stale tag removed a dead-letter stream, or deleted a queue

A model found both, testing 0.6.0 on real processes.

**Seen.** `PATCH` with any tag got 204. `DELETE` with a tag from before 100 accepted jobs got 204, and they all came again.

**Cause.** `PATCH` never looked at `If-Match`. The tag covered only the start and the dead, and one slow job keeps the start still.

**Fix.** A tag has two parts. A deletion goes by a hash that also covers how many jobs are finished. A change of settings goes by the metadata's version, which the controller checks. So working does not spoil a tag for settings, and publishing spoils none.
Removing the dead-letter stream needs `If-Match`, and `keelson group set` sends it. Lowering the delivery limit does not, since 0.6.0's guide does that with none.

**Tests.** `QueueRoutesTest.aLateChangeOfSettingsLeavesALaterDeadLetterStreamAlone` and `aTagGoesStaleWhenAJobIsFinishedBehindASlowOneButNotWhenOneIsPublished`. **Cost:** one more request in `group set`.

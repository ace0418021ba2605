# TM4: A grant replays a stream to a shared subscription

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A worker got 50 jobs from before the rule that opened their stream.

**Cause.** The keeper began every partition that was newer than the share at 0.

**Fix.** It does so only for a member that is joining. Another member has found the start as any session does.

**Test.** `MqttRightsTest.aGrantBringsASharedSubscriptionNoOldJobsOfAStreamThatIsNewerThanIt`.

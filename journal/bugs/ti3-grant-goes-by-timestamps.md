# TI3: A grant goes by producers' timestamps

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One old record dated a day ahead made a grant replay 100 old commands. A session that was away got nothing that a producer with a slow clock had saved after the grant.

**Cause.** TB1's fix searches by time, and Kafka's and HTTP's producers choose their messages' times.

**Fix.** In part. Where the search finds a batch that is dated over a minute ahead, the partition is read from its end, as in 0.4.0.

**What is left.** The skip, and a replay if the wrong date falls in the session's absence. Both need a search by the time at which a batch was stored.

**Test.** `MqttRightsTest.aGrantReplaysNoOldCommandsThoughOneIsDatedAhead`, and `aSessionThatWasAwayGetsWhatASlowClockDatedAfterANewGrant`, which is expected to fail.

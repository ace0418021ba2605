# DV5: A stream that gets its name back is sent again

**Found by** a model, testing 0.6.0.

**How it showed.** A stream was restored under another name, and later under its own. A connected truck got 20 completed commands again.

**Cause.** As in [DV4](dv4-rule-change-replays.md): under the other name no filter matched, and the cursor was dropped.

**Fix.** The cursor stays dormant. A subscription that is made meanwhile begins where the name comes back.

**Cost.** As in DV4.

**What is left.** Unfinished deliveries at QoS 2 from a dormant stream are given up if they fill the client's Receive Maximum, since they would stop all others.

**Test.** `MqttRuleChangeTest.aStreamThatGetsItsNameBackGoesOnWhereEachSubscriptionWas`.

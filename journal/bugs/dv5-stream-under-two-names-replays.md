# DV5: A stream that gets its name back is sent again

**Found by** a model, testing 0.6.0.

**How it showed.** A stream was restored under another name, and later under its own. A connected truck got 20 completed commands again.

**Cause.** As in [DV4](dv4-rule-change-replays.md): under the other name no filter matched, and the cursor was dropped.

**Fix.** The cursor stays dormant. A subscription that is made meanwhile begins where the name comes back.

**Cost.** As in DV4.

**The rest, fixed later.** Unfinished deliveries at QoS 2 were given up if they filled the client's Receive Maximum, or if another filter matched the new name. Under that name they have another topic, so nothing read them again.
A cursor now keeps the former name until they are finished, and is read as that of a hidden stream is: for repeats only. It passes over nothing new meanwhile, so a filter for the new name loses nothing, and waits for those acknowledgments.
A session that 0.6.0 has already saved under the new name cannot tell the former one, and is treated as before.

**Test.** `MqttRuleChangeTest.aStreamThatGetsItsNameBackGoesOnWhereEachSubscriptionWas` and `unfinishedDeliveriesAtQos2AreRepeatedFromARenamedStream`.

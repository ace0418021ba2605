# TE4: One unacknowledged message made ended subscriptions count

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A worker that held one job got `0x97` at its 258th short subscription.

**Cause.** LE21's fix kept every ended filter while any message was unacknowledged.

**Fix.** Each delivery names the one filter that it needs.

**Test.** `MqttDeliveryTest.anUnacknowledgedMessageKeepsNoOtherEndedSubscriptionInTheSession`.

# DE14: An expired command arrives as fresh

**Found by** a tester, a model, on 0.4.0.

**How it showed.** An unacknowledged command that expired in 2 s came again after 10 s, with 2 s left.

**Cause.** A repeat was sent without a look at its expiry.

**Fix.** A repeat has the time that is left, and an expired one is not sent. At QoS 2 its exchange ends with a PUBREL.

**Cost.** MQTT 5 would send a message at QoS 2 again however late (section 4.3.3). The guide's promise that it does not arrive late comes first.

**Test.** `MqttDeliveryTest.anUnacknowledgedMessageComesAgainOnlyWithTheTimeThatItHasLeft`.

# A smaller Maximum Packet Size stranded exchanges at QoS 2

**Found by** a tester, a model, from reading 0.5.0.

**How it showed.** A client took a message at QoS 2, hung up before its PUBREC, and came back with a Maximum Packet Size that the message exceeds. It never got PUBREL, so it kept the packet id.

**Cause.** A message that is too large counts as sent, and its exchange was forgotten. That is right only if the client has never had it.

**Fix.** A repeat at QoS 2 that no longer fits is released.

**Test.** `MqttDeliveryTest.aMessageAtQos2ThatNoLongerFitsIsReleased`, which fails without the fix.

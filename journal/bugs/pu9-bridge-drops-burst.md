# PU9: A Mosquitto bridge drops most of a burst at QoS 2

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 60 of 300 commands reached the depot.

**Cause.** Mosquitto drops what exceeds its window of 20, which MQTT 3.1.1 cannot state. Keelson sent 128.

**Fix.** A client of MQTT 3.1.1 with a subscription at QoS 2 has at most 20 messages under way.

**Cost.** Such a client catches up more slowly over a long link.

**Test.** `MqttDeliveryTest.aClientThatCannotStateItsWindowHasTwentyMessagesAtQos2UnderWay`.

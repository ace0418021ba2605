# PU2: A restart strands common clients

**Found by** a tester, a model, on 0.4.0.

**How it showed.** `mosquitto_sub` and MQTT.js never came back after their node restarted.

**Cause.** A starting node answered "server unavailable", and they give up after any CONNACK that refuses.

**Fix.** A node that cannot serve yet closes with no CONNACK.

**Cost.** The reason is only in the node's log.

**Test.** `MqttAnswersTest.aStartingNodeClosesWithNoRefusalSoThatItsClientsComeBack`.

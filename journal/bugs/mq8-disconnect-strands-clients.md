# MQ8: A DISCONNECT for a passing fault strands Mosquitto's clients

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 5 of 5 `mosquitto_sub -V 5` exited when their node was restarted, and none did when Mosquitto was.

**Cause.** That library takes any DISCONNECT from a server for the end. Nodes sent one when they stopped, were cut off or got no majority.

**Fix.** For every reason that only asks the client to connect again, the node just closes, as MQTT allows. That was [PU2](pu2-restart-strands-clients.md)'s rule for one such reason.

**Cost.** No client sees the codes `0x89` and `0x8b`, nor `0x88` unless the feature level is too low for MQTT.

**Test.** `MqttSessionTest.aStoppingNodeSendsNoDisconnectSoThatItsClientsComeBack` and `aNodeThatIsCutOffSendsItsClientsAway`.

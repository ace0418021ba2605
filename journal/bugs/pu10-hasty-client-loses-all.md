# PU10: A client that does not wait for its CONNACK loses its messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A script connected, published and disconnected. At most 1 of 50 messages was stored.

**Cause.** A closed client's packets were kept only once it had been accepted.

**Fix.** They are also kept if it leaves within a second of connecting. Its CONNECT then has two seconds in all.

**Cost.** None.

**Test.** `MqttAdmissionTest.theMessagesOfAClientThatLeavesBeforeItsConnAckAreStored`.

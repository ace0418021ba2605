# DE16: An open transaction hides retained messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A new subscriber got nothing until the transaction ended, and then old values without RETAIN.

**Cause.** A subscription began at the stable offset, so the retained message seemed to lie ahead.

**Fix.** It begins at the end of what is stored.

**Cost.** A subscription does not get what an open transaction had stored before it was made.

**Test.** `MqttDeliveryTest.anOpenTransactionHidesNoRetainedMessage`.

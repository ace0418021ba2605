# LE21: UNSUBSCRIBE drops deliveries that had begun

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The next connection got a PUBREL and no PUBLISH.

**Cause.** The cursor went with the filter, so the messages could not be read again.

**Fix.** The session keeps an ended filter until those deliveries are complete.

**Cost.** None.

**What is left.** A node of 0.4.0 that resumes the session drops the field.

**Test.** `MqttDeliveryTest.aDeliveryThatHadBegunBeforeAnUnsubscribeIsCompleted`.

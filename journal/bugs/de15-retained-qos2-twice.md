# DE15: Retained messages at QoS 2 come twice

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A link broke after 20 of 30, and all 20 came again.

**Cause.** The session saved only that a filter was owed.

**Fix.** It saves the search's place, and the topic of each unacknowledged message, which comes again under its own packet id.

**Cost.** A larger session while a search lasts.

**What is left.** A node of 0.4.0 that resumes the session drops the field.

**Test.** `MqttDeliveryTest.retainedMessagesAtQos2ComeOnceThoughTheConnectionBreaks`.

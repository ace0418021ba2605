# GU5: Resumed sessions pass the limit on subscriptions

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A device resumed 30 sessions, and the node closed another user's connections.

**Cause.** A saved session was not weighed.

**Fix.** It is weighed before CONNACK, by the rule for a subscription, and gets `0x97` if it does not fit.

**Cost.** None.

**What is left.** The saved session is decoded before it is weighed.

**Test.** `MqttSubscriberMemoryTest.sessionsThatWereMadeOneAtATimeAreResumedOnlyWhileTheyFit`.

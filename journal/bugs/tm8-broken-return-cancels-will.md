# TM8: A return that breaks before its CONNACK cancels a delayed will

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Up to 17 of 20 trucks that were gone stayed `online`.

**Cause.** The claim cancelled the old will, and a client that was never accepted left none.

**Fix.** Such a client leaves its own will, if that has a delay and it asked to resume its session.

**Test.** `MqttAdmissionTest.aReturnThatBreaksBeforeItsConnAckLeavesADelayedWill`.

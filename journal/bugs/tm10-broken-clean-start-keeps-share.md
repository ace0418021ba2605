# TM10: A clean start that breaks before its CONNACK keeps its shares

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A later worker got a job from before its subscription.

**Cause.** The old session's shares were left only if the connection was still there at the grant.

**Fix.** They are left at every grant.

**Limits.** If the grant's reply is lost with a node, the shares last until the old session would have expired.

**Test.** `MqttAdmissionTest.aCleanStartThatBreaksBeforeItsConnAckLeavesNoShareBehind`.

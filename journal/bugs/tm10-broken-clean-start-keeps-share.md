# TM10: A clean start that breaks before its CONNACK keeps its shares

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A later worker got a job from before its subscription.

**Cause.** The old session's shares were left only if the connection was still there at the grant.

**Fix.** The session's keeper saves the shares that are to be left together with the grant, and any later leader goes on until their keepers have answered.
Leaving them from the client's node at every grant came first, and failed when that node died or the grant's reply was lost.

**Cost.** The CONNACK of a clean start that ends shares waits about 20 ms for that, and at most 500.

**Test.** `MqttAdmissionTest.aCleanStartThatBreaksBeforeItsConnAckLeavesNoShareBehind` and `aCleanStartLeavesNoShareBehindThoughItsNodeDiesBeforeTheGrantArrives`.

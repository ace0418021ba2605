# OP1: A removed node makes sessions skip messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Sessions on a secured node never got what was published between its removal and the end of their connections.

**Cause.** A removed node denies every right, and that counted as a final refusal.

**Fix.** A refusal moves a cursor, or answers a SUBSCRIBE, only while the node may act for users. Otherwise the subscriber is sent away.

**Cost.** None.

**Test.** `MqttRightsTest.noMessageIsPassedOverBecauseTheSessionsNodeHasBeenRemoved`.

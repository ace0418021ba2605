# TG7: Hasty connections are granted in any order

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A closed connection displaced a later one, and its old value replaced an acknowledged one.

**Cause.** Since [PU10](pu10-hasty-client-loses-all.md) several claims can wait for one session, and whichever asked at the right moment got it.

**Fix.** The keeper grants them in the order in which it first heard them.

**Cost.** A claim from a node that dies holds up the next for 1.5 s.

**Test.** `MqttAdmissionTest.hastyConnectionsGetTheirSessionInTurnAndDisplaceNoLaterOne`.

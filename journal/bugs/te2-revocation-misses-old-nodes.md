# TE2: A revocation by `FLEET:DEVICE` held only on upgraded nodes

**Found by** a tester, a model, after 0.4.0.

**How it showed.** During an upgrade it was called done, and nodes of 0.4.0 let the device in.

**Cause.** GU10's fix stored the name as given, and only new nodes read it both ways.

**Fix.** Both readings are stored, and the look-up has no second case. Nodes of 0.4.0 still have GU11 and PU13 until they are upgraded.

**Test.** `DeviceRulesTest.nameAsLogsShowItIsStoredAsEveryReleaseReadsIt`.

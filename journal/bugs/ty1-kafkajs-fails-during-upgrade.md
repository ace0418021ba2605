# TY1: kafkajs cannot commit during a rolling upgrade

**Found by** a tester, a model, before the release of the fix for [KA6](ka6-moved-coordinator-refuses-commit.md) that caused it.

**How it showed.** Beside nodes of 0.4.0, most producers' commits failed with no fault.

**Cause.** Any new node named itself for an open transaction, which took the client off the only connection that an old node trusts.

**Fix.** Below level 6 a node names itself only if the coordinator has moved. So until then a broken connection can still fail the commit, as in 0.4.0.

**Test.** `TransactionApisTest.duringAnUpgradeEveryNodeNamesTheCoordinatorOfAnOpenTransaction`. `theOlderProtocolCommitsAtOnceOnANewerConnectionAtLevelFive` is expected to fail.

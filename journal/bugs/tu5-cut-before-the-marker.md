# TU5: A cut just after `stream restore` tears a transaction

**Found by** a tester, a model, after 0.4.0.

**How it showed.** As [TP3](tp3-site-loss-tears-restored-commit.md), but a cut fell between the restored partition's election and its marker.

**Cause.** A cluster restore looked for kept commits only if it started the partition from its seed.

**Fix.** It looks for them at any point of a partition that has been restored.

**Cost.** One listing for each open transaction of such a partition.

**Test.** `TransactionsTest.aCommitSurvivesThoughTheLastCutPrecedesItsMarkerInTheRestoredStream`.

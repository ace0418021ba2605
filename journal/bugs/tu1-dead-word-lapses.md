# TU1: `node dead` lapsed, or was ignored by a deletion (and TU2)

**Found by** a model, following the guide to incidents. 0.4.0 has both.

**How it showed.** After the other nodes restarted together, deletions and revocations waited again for a node that had been declared dead (TU1). The deletion of a stream of one or two replicas always waited for it (TU2).

**Cause.** The word lapses when the node is seen again, and a controller that has just started took every node that it did not yet suspect for seen. The change that deletes a stream makes a record of its holders by itself, whatever the controller adds.

**Fix.** The word lapses only on a link, on a status from the node, or after time enough for a suspicion. A deletion releases its dead holders in the same change.

**Test.** `DeletionTest.wordThatANodeIsDeadOutlastsARestartOfTheOthers`, `onlyReplicaThatWasSaidToBeDeadDoesNotHoldTheName`

# TL4: A node that "holds nothing" is removed with the only copy of saved messages

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A given-up node returned, and its set-aside file waited for a long transaction. It was drained, removed and emptied by the guide, and 100 saved messages were gone.

**Cause.** A drain and a removal counted only replicas.

**Fix.** A node's row in the status says whether it has messages to return. `node drain` waits for that, and a removal is refused meanwhile.

**Test.** `StatusTest.aDrainedNodeIsNotRemovedUntilItHasReturnedItsSetAsideMessages`.

**Cost.** A removal asks for the cluster's status first.

**A node that is down** could not say so, and was still removed. Now, in a cluster that has had a recovery or a restore, a node that does not answer is removed only once the operator has declared it dead, which the guide already had first, and which deletions needed anyway (`StatusTest.aNodeWithMessagesToReturnIsNotRemovedThoughItIsDown`).
A mark in the metadata was rejected: a node that fails before it has set one, or that has not been back since the recovery, would still be removed. To refuse in every cluster was tried first, but then a node that is only cut off could never be removed. The test now has a recovery, where it had only a planted notice.

**A node that had missed the recovery** still removed a silent one, since it judged by its own metadata. A model found that by reading. A removal now has the metadata confirmed first, and gets 503 if it cannot (`StatusTest.aNodeThatHasMissedARecoveryRemovesNoSilentNode`).

**What is left.** A node on 0.6.0 cannot say so. A replica that diverged sets files aside with no recovery, and those hold up a removal only while their node answers.

**With no recovery (0.7.0).** A node that has messages to return in a cluster that has had no recovery now sets the mark `set-aside/NODE`, within a second, and is then treated as in a recovered cluster. The mark stays until the node is removed.
The objection above was to a mark in place of the rule for recoveries, which stays. A diverged node that dies before its mark is set is like one that dies a second earlier, before it has found the divergence: that is L2.
The cost is one command for each such node. `DivergenceTest.aDownNodeWithMessagesToReturnIsNotRemovedThoughThereWasNoRecovery` replaces the expected failure of that name, whose notice was only planted in the status, with a replica that really diverges.

**A hidden stream (0.7.0).** A tester, a model, read that its files held up no removal, and the simulator showed it. A file that would be due after a restore now has a notice, which holds up a drain and a removal. It does not degrade the status, since most deleted streams are never restored.
The cost is that such a drain waits for the grace, unless the stream is restored or erased. The tests are in `HiddenSetAsideTest`.

**Still open:** a hidden stream that loses its replicas for lack of room leaves the metadata, and can still be restored from the bucket. Its files then look like those of an erased stream. To tell them apart a node would have to ask the bucket, which has not been tried. `aNodeIsNotRemovedThoughOnlyTheBucketHasItsDeletedStream` is expected to fail.

# TL4: A node that "holds nothing" is removed with the only copy of saved messages

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A given-up node returned, and its set-aside file waited for a long transaction. It was drained, removed and emptied by the guide, and 100 saved messages were gone.

**Cause.** A drain and a removal counted only replicas.

**Fix.** A node's row in the status says whether it has messages to return. `node drain` waits for that, and a removal is refused meanwhile.

**Test.** `StatusTest.aDrainedNodeIsNotRemovedUntilItHasReturnedItsSetAsideMessages`.

**Cost.** A removal asks for the cluster's status first.

**What is left.** A node that is down, silent or on 0.6.0 cannot say so, and is removed. Files of a stream that is deleted but can still be restored hold nothing up.

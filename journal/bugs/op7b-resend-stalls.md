# OP7b, RE2: Lost messages cannot be sent again

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After partitions were added, a resend got 503 for good through one node.

**Cause.** The node remembered a closed home's numbers through a recovery.

**Fix.** As for OP7. The memory is also dropped when a partition contradicts it.

**Cost.** None.

**What is left.** Nothing known.

**Test.** `PublishAfterLossTest.lostMessageCanBeSentAgainThroughTheNodeThatClosedItsHome`.

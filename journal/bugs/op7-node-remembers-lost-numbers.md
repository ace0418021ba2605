# OP7, RE1: A device is not told of its loss

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Its next number got 200 through the node that had saved the lost ones.

**Cause.** The node's memory of a producer outlived recoveries and restores.

**Fix.** That memory is keyed by `Metadata.historiesVersion`.

**Cost.** After any recovery, each device's numbers are asked for once more.

**What is left.** N71, and the moment before a node hears of the recovery.

**Test.** `PublishAfterLossTest.nodeThatSawNumbersSavedTellsOfTheGapOnceTheyAreLost`.

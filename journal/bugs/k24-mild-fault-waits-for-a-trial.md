# K24: A mild fault is borne for as long as a peer waits for a trial

**Found by** a model, which read the journal.

**How it showed.** On three busy nodes, one that was a little late went on leading for up to 21 minutes.

**Cause.** It was needed while its peer waited, and the peer saw two fit nodes and no reason to hurry.

**Fix.** The node says that it bears a fault, and [the peer's wait ends](../needed-nodes.md#two-gaps-closed).

**Cost.** That peer may fail more than one trial in five minutes.

**What is left.** The fault is still borne while the peer is slow, or in its hold-down.

**Test.** `NeededNodeTest.peerThatWaitsForATrialRelievesABusyNodeThatIsALittleLate`.

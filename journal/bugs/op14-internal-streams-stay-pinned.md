# OP14: An internal stream could not be unpinned

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A reassignment pinned it, and `unpin` was refused.

**Cause.** The route used the guard against changing internal streams.

**Fix.** Unpinning leaves that guard out.

**Cost.** None.

**Test.** `ConditionalChangeTest.internalStreamCanBeUnpinnedButNotDeleted`.

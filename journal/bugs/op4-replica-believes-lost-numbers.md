# OP4: A returned replica believes in numbers that were lost

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A device was told that all before 33 was saved, though only 10 were.

**Cause.** The replica counted numbers back as if they had no gaps.

**Fix.** A replica that gives up numbered messages of a stream with spread keys is set aside whole.

**Cost.** It is copied afresh.

**What is left.** A restore that must take a state back was not tried.

**Test.** `KeyedPublishTest.replicaThatReturnsAfterARecoveryBelievesInNoLostNumber`.

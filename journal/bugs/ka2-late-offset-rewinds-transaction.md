# KA2: A late offset takes an acknowledged transaction back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A transaction sent offset 20 and then 30. A delayed copy of the first came last, and ten messages were processed twice.

**Cause.** Lateness was judged by the committed offset alone.

**Fix.** Pending offsets count too, also against plain commits and deletions.

**Cost.** A commit that follows the pending offset of another connection may be retried once.

**What is left.** As for any commit, a request that is under 200 ms old is not doubted.

**Test.** `LateOffsetTest.aLateRepeatDoesNotReplaceALaterOffsetOfItsOwnTransaction`.

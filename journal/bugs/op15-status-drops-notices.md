# OP15: The status dropped its fourth notice

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With three other notices, it did not say that retention was paused.

**Cause.** It gave three, with no word of the rest.

**Fix.** It gives eight, the degrading ones first, and counts the rest.

**Cost.** A longer line.

**Test.** `FeltStatusTest.noticesThatDoNotFitAreCounted`.

# TA2: A jump of the clock ends a deletion's grace

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A deleted stream could not be restored within its grace.

**Cause.** The period was one long timer, which a jump of the machine's clocks lets run out.

**Fix.** It is counted by a `ServiceClock`.

**Cost.** None that was seen.

**Test.** `DeletedStreamTest.jumpsOfTheClocksDoNotEndItsGrace`.

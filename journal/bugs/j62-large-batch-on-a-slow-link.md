# J62: A large batch is never copied or repaired over a link of under 100 KB/s

**Found by** a tester, a model, by reading. It was then shown in the simulator.

**How it showed.** At 50 KB/s, a damaged batch of 1 MB was still not repaired after ten minutes.

**Cause.** [N22](n22-large-batches-in-copies.md)'s timeout doubles until a reply fits, but had a ceiling.

**Fix.** The ceiling is gone. The timeout grows only when a peer has just answered with a length, and falls again with the next reply that is measured.

**Cost.** On such a link, a peer whose disk stops during a copy is passed over later.

**Test.** `SlowLinkCopyTest.damageIsRepairedOverALinkOfAQuarterOfThatRate`, which fails without the fix.

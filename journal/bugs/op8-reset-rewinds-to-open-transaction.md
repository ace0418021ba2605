# OP8: A reset takes a group back to an open transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A group at 900 of 1,004 went to 3 with `--to 901` or `--to latest`.

**Cause.** The offset was kept within the stable offset.

**Fix.** It is kept within the true end, as `group describe` shows it. So `latest` also skips what an open transaction has written so far.

**Test.** `GroupRoutesTest.resetGoesBeyondAnOpenTransaction`.

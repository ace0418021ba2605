# DF4: `client disconnect` closed its own connection

**Found by** a model that tested 0.6.0 before its release.

**How it showed.** `keelson client disconnect ANONYMOUS/` reported an unknown outcome.

**Cause.** The command's own connection had that name too, and was closed before the answer.

**Fix.** A connection that waits for such an answer is spared, and is not counted.

**Test.** `ActivityRoutesTest.aDisconnectionSparesTheConnectionThatAsksForIt`.

**Cost.** None.

# OP10: Commands stayed with a paused first address

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With the first node in `--server` paused, `status` waited 45 s and failed.

**Cause.** The next address was tried only if no connection was made, and a paused node's kernel accepts connections.

**Fix.** Where there are several addresses, a node must answer `/healthz` within 5 s before it gets a request. That serves changes too, which cannot be sent twice.

**Cost.** One more request for each command that is given several addresses.

**Test.** `ApiClientTest.requestPassesOverANodeThatAcceptsButNeverAnswers`.

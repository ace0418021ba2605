# OP6: An append doubles retries that lie behind an open transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** All 20 retried messages were stored twice.

**Cause.** The search for retries stopped at the stable offset.

**Fix.** It waits there until the transaction has ended.

**Cost.** An append can wait for a transaction's timeout.

**What is left.** OP5b and J20.

**Test.** `ReturnedMessagesTest.appendLeavesOutARetryThatLiesBehindAnOpenTransaction`.

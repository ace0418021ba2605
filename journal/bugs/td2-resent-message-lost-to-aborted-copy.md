# TD2: A message that is sent again is lost to its aborted copy

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Two disks froze for 33 s. librdkafka aborted `debit, credit`, sent both again and committed. Readers got only `debit`.

**Cause.** The aborted transaction's second batch had been admitted, waited in the node, and was stored behind the next transaction's first. That one's own second batch had the same numbers and content, and was acknowledged as its duplicate.

**Fix.** A stored batch of another transaction never matches. The producer is told to abort.

**Test.** `PartitionTransactionsTest.aBatchIsNoDuplicateOfAnEqualOneThatAnAbortedTransactionStoredLate`.

# TD4: An abort is acknowledged for a transaction that has committed

**Found by** a tester, a model, after 0.4.0.

**How it showed.** librdkafka 1.9.2's commit timed out, and it asked for an abort. That was granted, the program sent its message again, and readers got it twice.

**Cause.** A fix for [LE23](le23-abort-of-nothing-is-fatal.md) granted any abort while no transaction was open.

**Fix.** That fix is undone.

**Cost.** LE23 is open.

**Test.** `TransactionsTest.anAbortOfATransactionThatHasCommittedIsRefused`.

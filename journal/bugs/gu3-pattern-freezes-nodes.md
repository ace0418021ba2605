# GU3: A pattern in ListTransactions holds a node up

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With 600 long IDs, one request to each node made other users' publishes wait for up to 7 s.

**Cause.** The control loop ran the match, with no bound on its work.

**Fix.** As for [GU1](gu1-pattern-stops-nodes.md). A request is also refused once its pattern's size times the IDs' length passes 500 million, and is charged for compiling.

**What is left.** Lists by pattern wait for each other.

**Test.** `TransactionApisTest.aPatternThatWouldTakeTooLongToMatchIsRefused`.

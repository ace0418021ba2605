# GU1: A pattern in ListTransactions stops a node

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A pattern of 77 characters ended each node that listed an ID with `StackOverflowError`.

**Cause.** The control loop ran the match. Only the compiler's recursion was bounded.

**Fix.** A thread of its own matches, a page at a time. An overflow is answered with `INVALID_REGULAR_EXPRESSION`. The only other pattern that a client gives, a subscription, was matched off the loop already.

**Cost.** One more thread.

**Test.** `TransactionApisTest.aPatternThatOverflowsTheMatchersStackStopsNoNode`.

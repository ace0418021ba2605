# TH4: An append that waits for a transaction holds up other streams

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A stream with no transaction got none of its messages until another's transaction ended.

**Cause.** A node appends one partition at a time, and OP6's wait kept the turn.

**Fix.** The waiting attempt gives up its turn.

For the sake of memory, only four wait on one node. Any more end their attempts, and begin again in the next round, which reads their windows again.

**Test.** `ReturnedMessagesTest.appendThatWaitsForATransactionHoldsUpNoOtherStreams`.

# LE12: Dropping a returned stream takes messages that nobody has seen

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A deletion with `If-Match` got 204, though a second node had returned more.

**Cause.** Returned messages did not count as a change of the stream.

**Fix.** A new ledger counts as one. A deletion makes any ledger on its way stale, so those messages come again.

**Cost.** A small value for each partition of the origin.

**What is left.** A deletion with no `If-Match` takes what has arrived by then.

**Test.** `ReturnedMessagesTest.messagesThatArriveAsTheirReturnedStreamIsDroppedComeAgain`.

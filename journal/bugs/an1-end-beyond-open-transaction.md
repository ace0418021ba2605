# AN1: A page's `endOffset` lies beyond an open transaction

**Found by** a tester, a model, by reading.

**How it showed.** With a transaction open at offset 1, a page from a future time gave `endOffset` 3, one from offset 2 gave 2, and the next from the start gave 1. So the end went back, as in [RC1](rc1-end-offset-goes-back.md).

**Cause.** A read that began between the stable offset and the log's end gave its own offset as the end, so that the end was never below `next`.

**Fix.** It gives the stable offset, as every other read does.

| not chosen | why |
|---|---|
| Lower `next` too. | A reader that follows it would get messages from before its time or offset. |
| Answer 503 until the transaction ends. | Beside overlapping transactions, a read from the present time with no wait would never succeed. |

**Cost.** The guide no longer says that `endOffset` is never below `next`, and the changelog has the step. A leader of 0.6.0 still gives the higher end.

**Test.** `ReadRoutesTest.aPageThatBeginsBeyondAnOpenTransactionGivesTheSameEndAsAnyOther`.

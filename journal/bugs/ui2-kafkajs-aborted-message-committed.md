# UI2: kafkajs's aborted message is committed after a pause

**Found by** a tester, which is a model.

**How it showed.** A node was paused for 12 s, with no proxy. A `sendBatch()` to two topics failed, since one message was too large. The program aborted, and committed another transaction. Readers saw the aborted message of 7 and of 10 producers in 100. Release 0.4.0 has the bug too.

**Cause,** from reading the code. kafkajs fails a send at the first node's error, and keeps its other connections open. The paused node then reads its batch, which [joins the next transaction](tx4-late-batch-joins-the-next.md).
A retriable refusal had kept it out. The fix of [UC2](uc2-kafkajs-commit-torn-after-abort.md) removed that, because it made kafkajs lose committed messages.

**Not fixed.** A node could doubt only a batch that came after a silence (`Call.mayBeLate`). That was not tried. Such a batch can also be the next transaction's own, so a retriable refusal would bring UC2 back, and a final one would fail sound transactions.

**Test.** `TransactionApisTest.kafkajsBatchInAPausedNodeStaysOutOfTheNextTransaction` is expected to fail.

**In 0.6.0.** Fixed by [judging the commit, and not the write](../late-writes.md).

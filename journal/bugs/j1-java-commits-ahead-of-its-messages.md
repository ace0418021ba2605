# J1: Java's commit overtakes its last messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** One commit of the client of Kafka 4.4 lacked its last messages.

**Cause.** Its sender asks whether batches are unfinished before it takes the lock under which it picks the next request.

**What is left.** All of it. A node cannot know of batches that it was never sent. `flush()` before the commit avoids it.

**Test.** `ExactlyOnceIT.javasCommitHasAMessageThatWasSentJustBeforeIt`, which is expected to fail, and `javasCommitHasAMessageThatWasFlushedJustBeforeIt`. Both hold the sender at that point by its own locks.

**Checked again** by another model, by reading. The argument holds: EndTxn has no count of batches, so it is the same as the commit of a transaction that never had those messages.

**The one fix was tried.** A build refused each commit once with `CONCURRENT_TRANSACTIONS`. The client then asks again whether batches are unfinished, and the test passed.
But Java 4.4's median commit went from 29 to 127 ms, in 60 commits on three nodes of a busy machine. In the `Sender` that was read, an older release's, every retried request first sleeps for `retry.backoff.ms`, as does one whose connection was closed.
Nor can the refusal be kept for the race. The sender sends nothing while its commit is unanswered, so to hold the commit shows nothing.
The fix was not kept. It stays a known issue, since a node could do better at that price.

# J1: Java's commit overtakes its last messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** One commit of the client of Kafka 4.4 lacked its last messages.

**Cause.** Its sender asks whether batches are unfinished before it takes the lock under which it picks the next request.

**In 0.6.0** all of it was left. A node cannot know of batches that it was never sent. `flush()` before the commit avoids it.

**Test.** `ExactlyOnceIT.javasCommitHasAMessageThatWasSentJustBeforeIt`, and `javasCommitHasAMessageThatWasFlushedJustBeforeIt`. Both hold the sender at that point by its own locks.

**Checked again** by another model, by reading. The argument holds: EndTxn has no count of batches, so it is the same as the commit of a transaction that never had those messages.

**The one fix was tried.** A build refused each commit once with `CONCURRENT_TRANSACTIONS`. The client then asks again whether batches are unfinished, and the test passed.
But Java 4.4's median commit went from 29 to 127 ms, in 60 commits on three nodes of a busy machine. In the `Sender` that was read, an older release's, every retried request first sleeps for `retry.backoff.ms`, as does one whose connection was closed.
Nor can the refusal be kept for the race. The sender sends nothing while its commit is unanswered, so to hold the commit shows nothing.
The fix was not kept for 0.6.0.

## Fixed, at that price

A loss is fixed whatever it costs, so `CommitRepeats` now refuses each commit once. A node cannot see a flush, so only an operator can turn that off, with `--producers-flush-before-commit`.

| client | has the race | known by |
|---|---|---|
| Java from 2.4 | yes, by 4.4's bytecode and the test | its name |
| Java before 2.4 | assumed | a nameless handshake whose version goes with that of its EndTxn |
| kafka-python | yes, by the source of 2.3.0 | its name or default client ID, or else by requests that count from 1 on a connection with no handshake |
| librdkafka, and other named clients | librdkafka flushes in its commit. The others were not read, and are not refused. | |
| kafkajs | no, and it repeats no commit | the look-up that precedes each commit on its connection |

I first took EndTxn 2 for the mark of kafka-python. The real client, with a client ID of its own, then committed in 9 ms, and so had not been refused.

**Cost.** Three nodes and one producer shared four cores. Each transaction had one message, which was awaited, and the commit was timed. These are medians in ms, of 100 commits for Java and 30 for kafka-python.

| | `retry.backoff.ms=100` | `retry.backoff.ms=1` | turned off |
|---|---|---|---|
| Java 4.4, four runs | 109–119 | 8.5–11.9 | 7.2–11.2 |
| kafka-python 2.3.0, two runs | 111–114 | 12.3–12.6 | 8.7–10.0 |

A commit that gets a retriable error from its coordinator is refused once more. Kafka Streams flushes, and pays too.

**What is left.** Nodes of 0.6.0 do not refuse. A nameless client is not refused if its last request to a coordinator on that connection was a look-up.
At first any look-up since the last commit counted. A model that tested the fix read that an old Java client's first commit would then pass.

**Tests.** The two above, and `TransactionApisTest.aClientWhoseCommitCanOvertakeItsMessagesMustRepeatEach` with the four after it.

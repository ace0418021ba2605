# J21: One wrong clock had an idle producer's retry stored again

**Found by** a model, by reading. The simulator then showed it.

**How it showed.** A Kafka producer had left memory, and its leader's clock was two days behind. Its retry was stored a second time.

**Cause.** [A recent ID is never looked for](../producers-in-the-log.md). One node's clock dated the ID, and another's judged it.

**Fix.** Both go by most nodes' clocks.

**Cost.** None.

**What is left.** Most clocks can go back together. With `LogAppendTime`, the search begins half a day before the client's timestamp, and a retry from a clock that is a day ahead looks just like a new batch.
Only a search of the whole log tells them apart. Every long-lived producer that is new to a partition would wait for that, for longer than it lets a message wait. An index of dropped producers would end this and J44, and is not built.

**Test.** `ForgottenProducerTest.leaderWhoseClockIsDaysBehindFindsAnIdleProducersRetry`. The one after it shows what is left.

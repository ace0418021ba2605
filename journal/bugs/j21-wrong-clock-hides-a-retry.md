# J21: One wrong clock had an idle producer's retry stored again

**Found by** a model, by reading. The simulator then showed it.

**How it showed.** A Kafka producer had left memory, and its leader's clock was two days behind. Its retry was stored a second time.

**Cause.** [A recent ID is never looked for](../producers-in-the-log.md). One node's clock dated the ID, and another's judged it.

**Fix.** Both go by most nodes' clocks. Those can go back together, so a partition also notes the periods from which it has dropped IDs, and looks for any ID of such a period. A row's key is a hash of the ID, so the row keeps the period where [a device's has a checksum](j13-retry-of-an-expired-message.md).

**Cost.** Up to 512 bytes for a partition that has dropped Kafka producers, in memory and as an ignorable section of its snapshot. A producer is not noted if its row came from a snapshot of 0.4.0, or one that had no room for that column. An ID that has no true date, as from 0.3.0, clears the present period one time in 32.

**What is left.** With `LogAppendTime`, the search begins half a day before the client's timestamp, and a retry from a clock that is a day ahead looks just like a new batch.
Only a search of the whole log tells them apart. Every long-lived producer that is new to a partition would wait for that, for longer than it lets a message wait. An index of dropped producers would end this and J44, and is not built.

**Test.** `ForgottenProducerTest.leaderWhoseClockIsDaysBehindFindsAnIdleProducersRetry`. `idleProducersRetryIsFoundThoughAllClocksGoBackByDays` has every clock go back. `retryUnderAppendTimeIsFoundThoughItsClockIsADayAhead` shows what is left.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). The text above describes 0.5.0.

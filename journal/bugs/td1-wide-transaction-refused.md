# TD1: After an abort, a wide transaction is refused for ever

**Found by** a tester, a model, after 0.4.0.

**How it showed.** librdkafka's batches for 900 partitions were refused until their transaction timed out.

**Cause.** `LateWrites` remembered the last 64 refused writes, so each retry had just been forgotten.

**Fix.** It remembers the first 64, and then the 128th, the 256th and so on.

**Test.** `TransactionApisTest.aRetryIsAdmittedHoweverManyWritesWereRefusedBehindIt`.

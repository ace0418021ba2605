# J25: A jump of offsets gives librdkafka a false error, and crashes kafka-python

**Found by** the release's check of 0.4.0, and shown by a tester, a model.

**How it showed.** After a `stream restore`, seeks into the jump gave librdkafka `MSG_SIZE_TOO_LARGE`, and kafka-python died of `IndexError`.

**Cause.** An answer held only an empty batch. librdkafka takes bytes with no record for a cut message, and kafka-python looks at the last of no records.

**Fix.** librdkafka gets an abort marker of no producer instead. kafka-python 2.0 would show that as a message, and gives no name. So Fetch 4, which it uses, gets nothing until a message follows.

**Cost.** A reader with Fetch 4 stays before the jump until then, so its lag counts the jump.

**Test.** `EmptyBatchesTest.librdkafkaIsTakenToTheEndByAMarker` and `oldestFetchWaitsBeforeEmptyBatchesUntilAMessageFollows`.

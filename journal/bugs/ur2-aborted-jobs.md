# UR2 and RC2: Workers got aborted messages

Two models found it separately, testing 0.6.0 on real processes.

**Seen.** A read over HTTP gave only the committed message. A take gave the aborted one too, with no mark.

**Cause.** `share.isolation.level` had Kafka's default, `read_uncommitted`.

**Fix.** The default is `read_committed`, for both protocols. Choosing by the first worker's protocol, as the start does, would have made a shared group's jobs depend on who came first.
The status already names a transaction that has been open for 15 s, with its streams.

**Tests.** `QueueCrossingsTest.aGroupWaitsForATransactionAndSkipsAnAbortedOne` and `ShareConsumerIT.workersGetNoAbortedJob`. The chaos test's groups no longer set it.
**Cost:** an open transaction holds back its partition's later jobs, and Keelson differs from Kafka here.

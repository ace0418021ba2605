# TR5: A producer is fenced by its own late InitProducerId

**Found by** a tester, a model, also on 0.4.0.

**How it showed.** librdkafka asked while the coordinator had no leader, closed that connection, and asked again. Its first transaction failed as fenced.

**Cause.** The first request waits in `LeaderCalls` though its connection has closed, and is applied second.

**Fix.** None yet.

**Test.** None yet.

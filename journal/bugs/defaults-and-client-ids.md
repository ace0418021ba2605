# Defaults that kept less, nameless Kafka clients, and a billion reads a second

A tester, a model, found these on real nodes. None was in a release.

| what happened | cause | now |
|---|---|---|
| With a default of `cleanup.policy=compact`, a table's policy and `min.compaction.lag.ms` were reset together. It then deleted by time, after the minute that it had copied from the defaults. | If the result kept less in any way, a reset fell back on Keelson's own defaults, as the safer ones. But compaction and deletion have no order. | The policy is judged by itself. `StreamDefaultsTest.aResetPolicyStaysCompactThoughAnotherEditKeepsLess` |
| `keelson defaults remove` asked nothing, and said that streams stay as they are. At MirrorMaker's next round, its copy went from 90 days to 7. | MirrorMaker keeps resetting what its source leaves unset, and a reset takes the present default. | A change of the defaults that keeps less asks first, and names MirrorMaker. `OperatorIT.newStreamsGetTheDefaultsWhicheverProtocolMakesThem` |
| Most Kafka connections were listed as `USER/`, so disconnecting a client by its id missed them. | A connection is listed at its first request. One that goes to the control loop, such as Metadata, had not been decoded by then. | Its header is read first. `OperatorIT.aKafkaClientIsListedByItsIdThoughItNeitherPublishesNorFetches` |
| After a restore, one read made `keelson top` show 1.8 billion messages a second. | It counted offsets, and a jump is a batch with many. | It counts each batch's messages. `ActivityRoutesTest.theOffsetsThatARestoreSkipsAreNotCountedAsMessagesRead` |

MirrorMaker's copies still follow a lowered default, and `/v1/defaults` does not ask (DF1). The controller cannot tell MirrorMaker's reset from that of an operator who wants the new default.

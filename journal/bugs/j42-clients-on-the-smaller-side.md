# J42: librdkafka and coordinators' clients stay on the smaller side of a split

**Found by** a model, as what the fix of [N61](n61-client-stays-on-the-wrong-side.md) had left.

**How it showed.** librdkafka was told of no leader until the split ended. FindCoordinator named the node that was asked, which could not forward.

**Cause.** Only Java was offered an absent leader, since librdkafka's admin calls look like its producers, and must not show one ([W7](w7-broken-partitions-look-well.md)).

**Fix.** A stuck librdkafka asks each second, and a tool asks once. So a connection that has kept asking for a second is offered an absent replica, beside the error (`Steering`). On real processes, old and new producers and consumers of librdkafka 2.0.2 then crossed within 3 s.
A node that sees at most half of all nodes, and no majority of a coordinator's partition, names that partition's absent replicas in turn.

**Cost.** A program that polls one topic every 2 s with librdkafka sees such a leader too, with the error. If half of the nodes are really silent, a client can wait for its connection timeout at a coordinator that it was offered.

**Left.** Other clients are not offered a leader, since none has been shown to keep asking while it tries a silent node.

**Test.** `UnconfirmedAnswersTest.librdkafkaOnTheSmallerSideOfASplitIsSentToTheOther`, `SplitIT.javaConsumersThatKnowOnlyTheSmallerSideFindTheirCoordinatorsOnTheOther`. `otherClientsOnTheSmallerSideOfASplitAreSentToTheOther` is expected to fail.

## Tried for the other clients, and undone

Any connection that kept asking was offered an absent replica, as librdkafka's is. These are single runs of kafka-python 2.0.2 on five real nodes. Its clients knew only one node, and the partition was on three others.

| | as it is | with the offer |
|---|---|---|
| a split: producers | had not crossed after 25 s | crossed after 3.8 s |
| a split: consumers | crossed after 3 s, through the listed nodes | the same |
| the three are paused, and two return: producers | went on 1.6 s later | 25 s later |
| the same: consumers | 2 s later | not within 45 s |

kafka-python stops asking while it tries a silent node, so the offer trades one wait for another. The node that is asked sees the same in both runs: three peers that say nothing.
To offer it only on connections that have published would spare the consumers, and leave producers a wait of up to their request timeout. That was not tried.

# DV4: During a change of topic rules, old commands come again

**Found by** a model, testing 0.6.0.

**How it showed.** A truck that went from a node with the new rules to one with the old got 20 completed commands at QoS 2 again.

**Cause.** `Reading.retune` dropped a cursor that no filter matched by that node's rules. The next node began the stream anew.

**Fix.** Such a cursor is kept, dormant, until its stream or the subscriptions end. Both nodes also follow both streams, by [the history of rules](../mqtt-rule-history.md).

**Cost.** A session keeps a cursor for each partition of a stream that its topics have left.

**Test.** `MqttRuleChangeTest.aDeviceThatMovesBetweenOldAndNewNodesGetsNothingAgain`.

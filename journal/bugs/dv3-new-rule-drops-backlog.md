# DV3: A new topic rule drops an absent device's backlog

**Found by** a model, testing 0.6.0.

**How it showed.** Five commands waited for a truck. After a rolling restart with a rule for their topic it never got them, whether the rule changed the key or the stream.

**Cause.** A stored message had a topic only if the reading node's present rules led back to its stream and key. A stream that those rules left out lost its cursor.

**Fix.** Sessions read by [the history of rules](../mqtt-rule-history.md).

**Cost.** One small value in the metadata for each node and each change. A node with new rules accepts connections only once the controller has noted them.

**Test.** `MqttRuleChangeTest`: `anAbsentDeviceGetsItsBacklogFirstAndOnce` and the five after it.

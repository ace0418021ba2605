# TO3: A returned record that is dated ahead replaces newer retained messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A bridge's copy, with the header `mqtt.retain`, became the value again at each election.

**Cause.** Only timestamps ordered the two.

**Fix.** A value from after its stream's recovery is never replaced. Such a copy still cannot be told from a message that came over MQTT, and can replace an earlier one.

**Test.** `MqttMergeTest.retainedMessageThatReturnsUndoesNoNewerValueOrRemoval`.

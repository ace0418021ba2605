# TO3: A returned record that is dated ahead replaces newer retained messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A bridge's copy, with the header `mqtt.retain`, became the value again at each election.

**Cause.** Only timestamps ordered the two.

**Fix.** A value from after its stream's recovery is never replaced.

**What is left.** Such a copy can still replace an earlier value. Its writer had the right to retain there over MQTT. The record that could tell the two apart was in `__mqtt`, and is what the recovery gave up.
A Kafka producer can write the very bytes that MQTT does, so no mark in the record settles it, and to refuse the header would stop MirrorMaker. To ignore the header undoes LE20, which loses real values.
A sound fix has to return the given-up records of `__mqtt` itself. That was not attempted. `returnedRecordThatOnlyHasTheHeaderIsNotRetained` is expected to fail.

**Test.** `MqttMergeTest.retainedMessageThatReturnsUndoesNoNewerValueOrRemoval`.

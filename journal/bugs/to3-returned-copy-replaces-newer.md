# TO3: A returned record that is dated ahead replaces newer retained messages

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A bridge's copy, with the header `mqtt.retain`, became the value again at each election.

**Cause.** Only timestamps ordered the two.

**Fix.** A value from after its stream's recovery is never replaced.

**What is left.** Such a copy can still replace an earlier value. Its writer had the right to retain there over MQTT. The record that could tell the two apart was in `__mqtt`, and is what the recovery gave up.
A Kafka producer can write the very bytes that MQTT does, so no mark in the record settles it, and to refuse the header would stop MirrorMaker. To ignore the header undoes LE20, which loses real values.
A sound fix has to return the given-up records of `__mqtt` itself. `returnedRecordThatOnlyHasTheHeaderIsNotRetained` is expected to fail.

**Tried, and not kept.** In a prototype, `SetAsideSender` returned `__mqtt` like a stream, and each keeper took its retained messages from there in place of users' returned streams.
That passed all of `MqttMergeTest`'s ordinary tests, and those of this bug and of [TO4](to4-append-outruns-retained.md). But it leaves an ordinary returned stream, `__mqtt.returned`, which holds clients' sessions and wills and which nothing deletes.
To finish it, that stream must be internal, be deleted once every keeper has saved what it took, and wait for a feature level. This is the fix to pursue.

**Test.** `MqttMergeTest.retainedMessageThatReturnsUndoesNoNewerValueOrRemoval`.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

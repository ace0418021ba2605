# DV13: Messages that were skipped come after a grant

**Found by** a model, testing 0.6.0.

**How it showed.** Five messages that a truck might not read came after its node had died and its user had been granted the stream.

**Cause.** A refusal moved the cursor, but only a delivery made the session due for a save.

**Fix.** A refusal counts as a delivery does, and is saved within a second.

**Cost.** A session that keeps passing over others' messages is saved each second.

**Test.** `MqttRightsTest.aMessageThatWasSkippedStaysSkippedThoughItsNodeDiesBeforeAGrant`.

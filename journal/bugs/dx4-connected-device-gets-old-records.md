# DX4: A new rule brings a connected device records from before its subscription

**Found by** a model, testing the fixes that followed 0.6.0.

**How it showed.** 4 of 30 connected devices got an old record that was dated ahead, from the stream that a new rule had brought.

**Cause.** A node noted its rules, and made the opening 50 ms later. A session that looked in between found no opening, and searched by time.

**Fix.** The node makes an opening before the note too. A search waits for a leader that lacks an opening which the session's node knows.

**Cost.** One more change of the metadata for each change of rules.

**Test.** `MqttRuleChangeTest.aNewRuleBringsAConnectedDeviceNothingFromBeforeIt`.

# TB1: A session skipped what was saved after a new grant

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A session with a wildcard was granted another stream. It never got what was saved there before it next connected, or before its next tick.

**Cause.** A stream that was opened to a session was read from wherever it ended when the session noticed.

**Fix.** The session keeps the last time at which the rules were confirmed and lacked the grant, and reads from that time on. Reading from the start would send commands from before the subscription, and a rule cannot record the ends of all the partitions that it opens.

**Cost.** A node with subscribers asks the controller once a second. A session can get messages from a little before the grant, or from since it left.

**What is left.** The search goes by messages' timestamps, which a Kafka or HTTP producer may choose.

**Test.** `MqttRightsTest.aSessionThatWasAwayGetsWhatWasSavedAfterANewGrant` and `aConnectedSessionGetsWhatIsSavedJustAfterANewGrantAndNothingOld`.

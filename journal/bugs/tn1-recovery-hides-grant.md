# TN1: After a recovery, a session skips what followed a grant

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A device that was away missed a command that was saved between a grant and a restore.

**Cause.** A recovered partition was always begun where the recovery went on.

**Fix.** Every old partition is searched for what was stored since the session last found it closed or absent. A later recovery only bounds the answer.

**Test.** `MqttRightsTest.aSessionGetsWhatFollowedAGrantThoughTheStreamHasBeenRecoveredSince`.

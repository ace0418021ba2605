# TO8: A grant replays a stream that a session had once missed

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A stream was restored, moved and then granted, and the device got 50 old commands.

**Cause.** Its partitions still counted as unseen, though the session had seen them closed to it.

**Fix.** A review takes live partitions out of those ranges, unless a range has over 256 ids.

**Test.** `MqttRightsTest.aGrantBringsNothingOldFromAStreamWhoseDeletionAndRestoreTheSessionOnceMissed`.

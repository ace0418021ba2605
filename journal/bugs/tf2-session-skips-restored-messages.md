# TF2: A session skipped the messages that a restore brought back

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A device that connected once while its stream was deleted never got its unread messages after `stream restore`.

**Cause.** A deleted partition's cursor was dropped, and BU13's fix began again at the last restore.

**Fix.** The session keeps its offsets in the last 256 partitions that were deleted. Whole cursors would cost six times as much, and a node cannot tell when another's grace ends.

**What is left.** In any further partitions it begins at the restore.

**Test.** `MqttLostStreamsTest.aSessionThatSawAStreamDeletedGetsItsUnreadMessagesAfterTheRestore`.

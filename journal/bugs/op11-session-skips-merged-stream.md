# OP11: A session skips a stream that a merge brings back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A session connected while a recovered controller lacked the stream, and missed all of it.

**Cause.** As BU13. Cursors and retained messages were also dropped for a partition that could still return.

**Fix.** Only a partition that is gone loses its state. One from before the controller's recovery, whose placement is newer than the session's last review, is read from the start of its history.

**Cost.** After a recovery of the controller, an older partition that is both moved and opened to a client that is away is read from its start too.

**Test.** `MqttLostStreamsTest.aSessionThatConnectedWhileTheControllerLackedAStreamGetsItAfterTheMerge`.

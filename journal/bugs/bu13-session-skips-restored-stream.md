# BU13: A session skips what follows a stream's restore

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A device that had seen the deletion never got a command that was published after `stream restore`.

**Cause.** A partition with an old id was taken for one that a rule had just opened, and was begun at its end.

**Fix.** If its placement is newer than the session's last review, it is begun where its present history begins.

**Cost.** A partition that was once recovered, and is both moved and opened to a client that is away, brings older messages too.

**What is left.** What the session had not read when it saw the deletion does not come.

**Test.** `MqttLostStreamsTest.aSessionThatSawAStreamDeletedGetsWhatFollowsItsRestore`.

# TN2: A restore skips partitions that a session never saw

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A stream was created and deleted while a device was away. After one visit and `stream restore`, it got 0 of 8 messages.

**Cause.** Only a cursor left a bookmark.

**Fix.** A session also keeps the last 16 ranges of ids that were gone when it first heard of them, and reads those from the start.

**Test.** `MqttLostStreamsTest.aRestoreBringsAStreamThatCameAndWentWhileTheSessionWasAway`. The random runs of `MqttOperationsTest` found two relatives: the same skip after a recovery, and a topic out of order after a restore of a stream that had grown.

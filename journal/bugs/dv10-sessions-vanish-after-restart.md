# DV10: A restarted node's sessions do not exist for the operator

**Found by** a model, testing 0.6.0.

**How it showed.** For 8 s a list that called itself complete had none of 20 sessions, and ending one got 404.

**Cause.** Keepers leave held sessions to the nodes that hold them, and the holder was a dead process.

**Fix.** Each node's answer names its process, and those that hold sessions in its partitions. If one of those has not answered, the page is incomplete, and ending a session that is not on it gets 503.

**Cost.** Until the lease has run out, about 10 s, `keelson client list` fails as it does while a node is down.

**Test.** `MqttOperatorTest.noCompleteListLacksTheSessionsOfANodeThatHasRestarted`.

# J38: With the controller down, a restarted node lets no user in

**Found by** a model, on real processes.

**How it showed.** After a restart of its process, a node gave a good user 503 while its peer served.

**Cause.** Only the controller's answer showed that the disk lacked no revocation.

**Fix.** A revocation is done only once it is on every node's disk. So a node whose disk cannot have gone back goes by it (`Cluster.hasAllRevocations`). A node that was declared dead is not waited for, and may be started by mistake. So a node first gives the controller 5 s, and catches up with [an informed peer](tw2-dead-pair-lets-deleted-user-in.md).

**Left.** A node that has lost power, or reaches no peer, still waits: it cannot tell that it has missed no revocation. Nothing expires either, since a dead controller looks the same as one that has lifted the retention out of reach.

**Test.** `SignInAfterRestartTest`. `MissedGrantTest.nodeWhoseProcessRestartsLetsUsersInThoughTheControllerIsDown` and `StallsTest.messagesExpireWhileTheControllerIsDown` are expected to fail.

# TW2: Two nodes that were declared dead let a deleted user in

**Found by** a model that tested the fix of [J38](j38-restarted-node-lets-nobody-in.md), on real processes.

**How it showed.** Two stopped nodes were declared dead, and a user was deleted. Both were then started, cut off from the rest. After 5 s that user could read and write there.

**Cause.** That fix took any peer as proof that the node was up to date. No release had it.

**Fix.** The node must be informed, by the rule that guards against missed recoveries: it has heard an informed peer, or all nodes but one. It must have been so, and caught up, for 5 s. With a controller of one replica, or with `--restart-wait`, it waits for the controller as before.

**Left.** A node that was declared dead while it ran, cut off, serves old users itself, and passes for informed with a peer that was declared dead too.

**Test.** `SignInAfterRestartTest.twoNodesThatWereDeclaredDeadDoNotVouchForEachOther`.

# N75: A starved node takes its own unread input for a stalled link

**Found by** a recorded run on real processes, on a machine with a load of over 100.

**How it showed.** One node of three was dead, and another had just rebooted. Their last link was ended as stalled six times in 20 s, and almost nothing was saved meanwhile. No packet was dropped.

**The likely cause.** `Link` counted only bytes that had been read. It allowed for the wait in the loops' mailboxes, but that is one turn, whereas a turn reads sockets for a millisecond. A starved thread can thus take many turns to reach a peer's socket.
A second run had one such verdict in its first half minute, and the kernel then held unread input. The outage itself was not reproduced.

**Fix.** A connection has not stalled while the kernel holds input for it, for up to 5 s.

**Checked again** with four such reboots under publishes, beside 40 busy processes on four cores. No link was ended, and writes resumed 4.5 to 9.2 s after the node listened, which is J48. The cause is still not proved.

**Cost.** One system call each tick for a connection that has stood still for 500 ms.

**Tests.** `HealthyMajorityTest.inputThatWaitsUnreadDoesNotEndTheLastLinkForAFewSeconds`, `TcpNetworkTest.inputCountsAsUnreadUntilTheLoopHasReadIt`.

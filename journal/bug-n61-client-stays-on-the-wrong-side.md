# N61: A Java client stays on the side of a split that cannot serve it

**Found by** a tester of the clients, on real processes.

**How it showed.** Two of five nodes were cut off from the other three, but not from clients. Every partition kept a healthy majority, and yet three of ten producers had no acknowledgment until the split ended.

**Cause.** Metadata lists only the nodes that the one who answers can see. Java's clients then ask only those, and prefer a connection that is open.
A node that is alone hangs up, but two that lead a partition do not.

**A fix was tried, and undone.** A node that saw no majority, either of the nodes or of any partition that it was asked about, listed all nodes and closed the connection. None of the ten producers then stalled.
But a node cannot tell a split from dead nodes, and a tester of that fix found two worse stalls with half of the nodes really down:

- librdkafka asks about its leaderless topics alone, so it lost the connection of its healthy ones each second. Their p99 went from 0.02 s to between 4 and 9 s, and messages with `acks=0` were dropped.
- Java's producers waited on the silent nodes, and took up to 45 s to go on once a majority was back. Without the fix they take under 1 s.

To name an unseen replica as the leader also frees the clients, as the first tester showed. But when that node is dead it brings [W7](bug-w7-broken-partitions-look-well.md) back, which is a wrong answer.

**The way out.** End the split. Nothing that was acknowledged is lost meanwhile.

**Test.** `UnconfirmedAnswersTest.smallerSideOfASplitTellsAClientOfTheOther` is expected to fail.

**Another way, not built.** Name an absent replica as the leader of a partition that seems to have no majority, and close nothing. A Java producer would then try that node for that partition alone.
But it does not ask for metadata again while it is connecting, which takes 10 to 30 s if the node is really dead. So this is likely to bring back the second stall above, unless each connection is offered the absent node only now and then.
It would do nothing for a consumer whose coordinator is on the other side.

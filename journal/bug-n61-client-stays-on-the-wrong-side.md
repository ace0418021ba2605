# N61: A Java client stays on the side of a split that cannot serve it

**Found by** a tester of the clients, on real processes.

**How it showed.** Two of five nodes were cut off from the other three, but not from clients. Every partition kept a healthy majority, and yet three of ten producers had no acknowledgment until the split ended.

**Cause.** Metadata lists only the nodes that the one who answers can see. Java's clients then ask only those, and prefer a connection that is open.
A node that is alone hangs up, but two that lead a partition do not.

**Fix.** If a node sees no majority of the nodes, and none of any partition that it is asked about, it lists all nodes, answers, and closes the connection.

**Test.** `UnconfirmedAnswersTest.smallerSideSendsAwayAClientThatItCannotServe`.

**Cost.** While most nodes really are down, such clients connect again for each refresh, and try the dead nodes too.

**What is left.** A client stays where it is if its side serves some of its partitions, if that is the larger side, or if it asks for all topics or for over 500 partitions. Its other partitions wait until the split ends.
A node cannot tell a split from dead nodes. To send those clients away would disturb healthy partitions in every outage, and to name an unseen leader would bring [W7](bug-w7-broken-partitions-look-well.md) back. Neither was built.
`UnconfirmedAnswersTest.whichIsToldOfTheNodesThatMayServeTheRest` is expected to fail.

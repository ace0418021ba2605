# F12: A slow disk drives producers to nodes that refuse them

**Found by** the outside audit.

**How it showed.** 270 producers ran on nodes that admit 210 clients each. One disk turned slow, and 34 producers got no acknowledgment from then on.

**Cause.** A leader hint and Metadata name the new leader, whether or not it has room for another connection. Half of its connections were idle:
a Kafka client keeps the one on which it first asked for metadata.

**Fix.** On a full node, a Kafka connection that has had no request for 6 s gives way to a newcomer (`ConnectionLimit`). Clients expect a broker to close
idle connections, and connect again when they need to. An address never displaces one that has fewer connections, so a host that opens them without end takes
no more than two from a fleet of devices.

**Test.** `FullSuccessorIT.idleConnectionsMakeRoomForAProducerThatFollowsItsLeader` and `ConnectionLimitTest.anIdleConnectionGivesWayButNotToAHostThatHasMore`.
With the fix, none of the 270 producers waited a second.

**Left.** If the other nodes are full of *busy* clients, a producer is still sent to one that refuses it, though the slow node could have gone on forwarding for it.
`FullSuccessorIT.slowDiskDoesNotSendAProducerToANodeThatIsFullOfBusyClients` shows that, and is expected to fail. Two fixes were weighed, and neither was built.
A full node could be passed over as a successor. But a node that is only nearly full is filled by the hand-off itself, and a leader with a frozen disk that stays cannot serve old messages.
Or Metadata could name the node that is asked, which would forward. But that is a wrong answer about who leads, and would draw off clients that the leader already serves.

**Cost.** Two volatile writes for each Kafka request, and a new connection for a client that was displaced.

# W6: A node answers from metadata that it has not confirmed

**Found by** the outside audit.

**How it showed.** A cut-off node answered 404 for a stream that existed. A node with an empty disk listed no streams. With two nodes of five down, `kafka-consumer-groups --list` gave 20 of 40 groups and no error.

**Cause.** A node trusted its metadata for good once the controller had answered it once, and lists did not even wait for that. ListGroups gave what gossip said was led here.

**Fix.** `Cluster.confirmMetadata` asks the controller for its version, and turns true when this node has it. Requests share a round, and rounds are counted and not timed.
Every "no such topic or partition" and every list waits for one, for 2 s at most, and otherwise says "try again": see [confirmed answers](confirmed-answers.md).
The lookup comes after the confirmation, since the topic may arrive with it. DescribeConfigs waits too, because tools write back what they have read, and so does an unknown topic in a group's commit or offsets.
ListGroups is refused while a coordinator is down or has just changed.

**Test.** `StaleAnswersTest`, `UnconfirmedAnswersTest`, `GroupApisTest.listIsRefusedWhileSomeGroupsMayBeLeftOutByEveryNode`.

**Cost.** A round trip to the controller for each list, and at most 50 a second from one node. With no controller there is no list and no 404, and a Kafka client that asks for all topics has its connection closed,
so it cannot follow a change of leader until the controller is back. Kafka's answer has no way to mark a list as partial. `GET /v1/nodes` gained the field `complete`, and a stream's description `mayBeStale`. A topic's settings cannot be read over Kafka's protocol without the controller.

## A relative: a password or a right that the node has missed

Found by: a tester of the clients.

**How it showed.** A secured node that was cut off told a user who had been added 10 s before that her password was wrong, and gave 403 for a right that had been granted. Clients do not retry those.

**Fix.** A secured node has the controller confirm its metadata every second (`ControllerContact`). While that is over 3 s old, or the node has just stood still for a second, no refusal is final:
HTTP says 503, and a Kafka client loses its connection, at the sign-in or in place of an answer that would deny it a right. Whoever is known to have the right is served as before, so the administrator can still recover.
To be cut off would not do as the sign, since a node in a minority that still leads something takes clients. A grant that is under 3 s old can still be missed, as the guide says.

**Test.** `MissedGrantTest`.

**Cost.** One question a second from each secured node to the controller. With no controller, a wrong password gets 503 too, and a consumer that names one forbidden topic loses its connection at each fetch. Such HTTP attempts are not audited.

## Another: a limit that has been raised

Found by: a tester of the clients.

**How it showed.** A node that woke from a pause refused a message for good, with `MESSAGE_TOO_LARGE` or 413, by a limit that had been raised meanwhile.

**Fix.** A refusal by a stream's settings (size, keys, timestamps) waits for the controller's word, as "no such topic" does. If that does not come, or the settings have changed, the client is told to try again.

**Test.** `MissedSettingTest`.

**Cost.** Such a refusal takes a round trip to the controller. With no controller, a producer retries a message that is too large until it times out.

# J28, J31, J32, K17: Leaks that are left open

**Found by** models, by reading. Each was weighed again, also by reading, against one rule: fix what is a hole under default settings, and leave what would be a new feature. Nothing here was built.

| bug | fix that was weighed | why not |
|---|---|---|
| J28: a node that is cut off honours a deleted user | Serve users only under a lease from the controller. | A node cannot tell that from a controller that is down, when devices must go on publishing. |
| | Refuse users only while no peer is in reach. | Such a node can read or write only a stream that has one replica, and it is there. It would stop those streams, and the status, when the other nodes are merely down. Two nodes that are cut off together would still serve. |
| J32: a writer of a whole stream forges `keelson-sender` | Refuse or replace the header for every user. | MirrorMaker and stream processors must copy it, as the guide promises. Every user's batch would have its headers compared. |
| | Allow it only with a further right. | That right is a feature, and each existing copier would stop until it had it. |
| J31: one user fills the room for streams | Give each user a share. | Streams have no owner, so that needs a format, and rules for handing streams over. A cluster with one ordinary user could no longer use its room. It takes the right to create streams under a prefix. |

**Tests.** These are expected to fail: `ShieldingTest.aNodeThatHasLongBeenCutOffServesNoDeletedUser` and `oneUserLeavesRoomForAnothersStream`, `ForgedSenderTest`, and `QueueTroubleTest.oneUserLeavesRoomForAnothersQueue`.

J31 was weighed once more, and left. A user has no right to create a stream until one is granted, and shares of the room would be a new feature.

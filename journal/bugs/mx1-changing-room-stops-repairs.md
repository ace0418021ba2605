# MX1: Busy producers kept a dead node's replicas from being rebuilt

**Found by** a model that tested the fix of [SG6](sg6-burst-ends-full-node.md). No release had it.

**How it showed.** Four nodes of `--memory 256m` served 165,000 busy producers, and one node was killed. With `--rebuild-after 5`, all its 900 replicas were still on it after 45 s, though nine tenths of the room were free.
With idle producers, or with 0.6.0, they were rebuilt in under 20 s.

**Cause.** A node worked out its room for replicas from its producers' weight. That rises as they publish, and falls whenever the node drops their earlier batches, so it registered a new room every second or two.
The controller took each for a change of the nodes. It dropped its planned moves and waited for 3 quiet seconds, which never came.

**Fix.** A change of room alone no longer counts as a change of the nodes. Plans do not depend on the room, and each move is fitted to it as it starts.
And the room goes by the number of producers, since their earlier batches give way to replicas.

**What failed.** The first script counted replicas in Kafka's Metadata, which lists a spare in a replica's place, and so saw a repair where there was none.

**Test.** `CapacityTest.aDeadNodesReplicasAreRebuiltThoughTheRoomKeepsChanging`. Only the script shows that the room is now steady.

**Cost.** None was measured.

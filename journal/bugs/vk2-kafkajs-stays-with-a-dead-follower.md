# VK2: kafkajs with a `rackId` stays with a dead follower

**Found by** a tester, which is a model.

**How it showed.** Four kafkajs consumers read from the node in their rack, which was then killed. Three got nothing more from it for the 75 s that the run lasted, with no error. By kafkajs's code that lasts five minutes.
On 0.5.0 that stopped the partitions which the dead node had followed. With a [gateway](../one-leader-for-kafkajs.md) it stopped them all.

**Cause.** kafkajs keeps a partition's preferred replica though its metadata no longer has that node, and has no fetcher for such a node.
It means to leave a replica that is listed as offline, but looks for the leader's ID in that list.

**Fix.** While a replica with a rack is down, kafkajs finds its gateway among that partition's offline replicas too, and so reads there.
In the same run three consumers were held up for about 3 s, and the fourth for 20 s, as was one with no rack.

**Not chosen.** Never to send kafkajs to a follower would cost it the traffic between racks at all times.

**Test.** `GatewayTest.consumerIsRecalledWhileAReplicaInARackIsDown`.

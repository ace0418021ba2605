# N76: A node that starts cut off from its neighbours looks for no relay

**Found by** a search of seeds: 102266, at 3041405b.

**How it showed.** A node started while it could reach only one other, which was not its neighbour. It refused publishes with `NO_LEADER`, though that node could have relayed them.
Among 16 nodes, a node that was cut from its usual neighbours waited 9 s, until it looked further along the gossip rings. If it was cut from those nodes too, it still waited after 15 minutes.

**Cause.** A node that had had no link since its start never dialled others in search of a route. It was taken for the first node of a mass start, whose needless links would burden the rest.

**Fix.** It dials others once it has searched for a second. The eight that it picks no longer include the neighbours that it dials anyway: with those among them, one run of twelve picked none within reach, and waited 5 s more.

**Cost.** A node that is alone for over a second in a mass start can open up to sixteen needless links, which close after 10 s unused. That was not measured on a fleet.

**What is left.** A node with no link tries eight others every 5 s. If it reaches only a few nodes of a large cluster, finding one takes longer than 2 s.

**Test.** `HealthyMajorityTest.nodeThatStartsCutOffFromItsNeighboursFindsARelayAmongTheOtherNodes`.

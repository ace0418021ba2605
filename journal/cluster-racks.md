# Racks come before even load

**The problem.** An outside audit started six nodes in racks a, b, c, a, b, a. The status said "all is well", and
partitions stopped when rack a died. Eight stories in `RackTest` all failed on the code of that day. They had four causes.

1. The [copyset design](cluster-placement.md) ranked "no node in more than five sets" above a shared rack. The one node of rack c
   had to be in all six sets, so one set had two nodes of another rack. That was deliberate, and a test demanded it.
2. The controller stayed on its founders, even if all three were in one rack.
3. A move between two well-spread sets could pass through a bad one. Given two newcomers, the leader lets whichever catches up
   first take either leaving vote: (a1, b1, c) could become (b2, b1, c) for as long as the second copy took.
4. The status never looked at racks.

**The rule** is now in one class, `Racks`: as few pairs of replicas share a rack as the active nodes allow. The design,
the controller's own replicas, the order of moves and the status all use it. The fewest pairs is also the most even split, and
single replacements always reach it, so the design's local search is exact for racks.

## Options

| question | option | outcome |
|---|---|---|
| a small rack | Keep the cap, and report the shortfall. | Only reasoned about. The cluster would stay one rack away from an outage, and no move could help. |
| | **No cap.** | The only node of a third rack holds every stream: 2,460 replicas among 41 nodes where the mean is 180, and 40 peers. A misspelt rack does the same. The guide warns of both; nothing refuses it. |
| nodes with no rack | All in one rack. | Only reasoned about. The first node to be given a rack would be sent every stream. |
| | **Each by itself.** | Naming racks one node at a time moves nothing until two share a name. The status names such nodes. |
| moves of several replicas | The leader pairs them by rack. | Only reasoned about. The stream layer would have to know racks. |
| | **The controller replaces one at a time**, where racks are involved. | The same copying. With this taken out, `noMoveLetsTwoVotersShareARackOnItsWay` fails. |
| two racks | Call it degraded. | It would be so for ever, and hide real faults. |
| | **Healthy, but never "all is well".** | The reason says which racks cannot be spared. |

Removing the cap made a new fault possible: a node that is in every set closes every set when its disk is full, and no other node
could then be drained. A stream may now move to such a set if it already has its replica on the full node.

## Even load within a rack

With a place for each rack in each set, 121 sets do not divide among 40 nodes, and one node is in four sets rather than three.
So sets have weights, found by scaling each node's sets towards its rack's mean. These are counts on paper, for 2,400 streams
on three racks of 40, to which a 121st node is added. A node's share is 60 replicas.

| weights | replicas a node | replicas copied |
|---|---|---|
| none | 38-79 | 76 |
| aim for the mean | 54-66 | 584 |
| within 5% of it | 54-63 | 249 |
| **within 10% of it** | 51-66 | 128 |

The first version aimed for the mean. It looked perfect on fresh clusters, and its cost showed only when the copying was counted:
a correction spreads through the sets to the whole cluster.

## Evidence

- `RackPlacementTest` draws racks, 2 to 7 replicas, and histories of joins, departures, renamed racks and streams created while
  nodes are down. After each event, every stream must match a search of every choice of nodes, and a second plan must be empty.
  5,000 histories pass (`-Dhistories=5000`); the suite runs 200. At first it also wanted no plan for a fresh cluster, and one
  history changed one preferred leader, once. It now wants no replica copied there.
- Every random run of the simulator must end with no stream that could be spread better.
- Real processes, once, on a busy machine: five nodes in racks a and b, with 60 partitions, a consumer group, and the controller
  founded in rack a. A node in rack c made the status `degraded`, and 18 s after its start all was well. Rack a was then killed.
  All 60 partitions took a write, the group resumed at its offsets, and a stream could be created.

## Limits

- With five replicas or more a node is in only two sets, which leaves the weights little to work with. Racks of 5, 4, 3, 2 and 2
  gave the nodes of the first rack 140 to 298 replicas.
- A design was drawn in one cycle of the controller's loop. For 1,000 nodes and three replicas that took roughly 40 to 160 ms. With five replicas
  and racks of 500, 499 and 1 it took 450 to 700 ms, which is long enough for the node to be taken for dead. It is now
  [drawn in slices](cluster-storms.md#drawing-copysets).
- A repair whose new node has a slow disk waits for that node, though another in its rack might do. The alert covers this.

Within a rack, nodes are kept within about a tenth of their mean, and more roughly with five replicas or more. When racks change, a node has 8 partitions moving at a time, and those that share a rack go before those that only even the load.

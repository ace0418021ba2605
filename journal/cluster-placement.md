# Where replicas go

**The problem.** A node should have few peers, so that messages for many streams share a packet, links do not
grow with the cluster, and two bad disks seldom meet in one stream. Placement must also be even, cross racks, and
change little when a node joins or leaves.

## Options

| option | why not |
|---|---|
| Random followers | Built and measured, below. |
| A ring, with sets such as {i, i+1, i+3} | Only reasoned about. Racks must be interleaved around the ring, and one node joining shifts a whole rack against the others. |
| Sets as a pure function of the list of nodes | Only reasoned about. Removing a node from the middle of the list changes the sets of every later one. |
| No stored sets: place greedily, with a cap on peers | Only reasoned about. Each node that joins brings three new sets and retires none, so a cluster grown one node at a time runs into the cap. |
| **A stored design, revised by lowering a cost** | Chosen. |

The design has as many sets as nodes, each node in three. It is kept in the metadata and revised, by a pure
function, when the nodes change. Streams go to the emptiest set.

## Against random placement

Three replicas; both policies take leaders in turn. These are counts, from `PlacementTest`.

| nodes, streams | policy | peers a node | pairs of nodes that share a stream | replicas a node | led a node |
|---|---|---|---|---|---|
| 6, 300 | copysets | 5 | 100% | 150 | 50 |
| | random | 5 | 100% | 138-163 | 50 |
| 12, 2,000 | copysets | 6 | 54.5% | 500 | 166-167 |
| | random | 11 | 100% | 479-514 | 166-167 |
| 120, 2,000 | copysets | 6 | 5.0% | 50 | 16-17 |
| | random | 51-83 | 56.9% | 36-66 | 16-17 |
| 1,000, 16,000 | copysets | 6 | 0.6% | 48 | 16 |
| | random | 62-123 | 9.2% | 32-66 | 16 |

**The price** is more copying when nodes change, and fewer nodes to share it. With 120 nodes and 2,400 streams a
node holds 60 replicas; adding a node copies 114, and retiring one copies 94. Growing from 12 nodes to 120 with
2,000 streams copies 5,422, where 5,400 is the least possible.

## What was too slow at first

The controller shares its loop with publishes, and a peer that is silent for 350 ms is taken for dead. Timed once
or twice each at 1,000 nodes and 16,000 streams, on a machine busy with other builds, so only roughly:

| work | first | now | what changed |
|---|---|---|---|
| a design for two racks | 740 ms | 45-90 ms | The search kept trying to mend a shared rack that cannot be avoided. It now knows that floor. |
| one command of 16,000 topics | 480 ms | 500 topics at a time | The submitter sends instalments. One topic with that many partitions is still one step. |
| each node's note, on any change | 15-50 ms | the deltas alone | A snapshot (1.5 MB) is written only when the deltas since the last reach an eighth of it. |
| a plan of moves | 60-270 ms | 40-80 ms | Cheaper keys. And a node going down no longer calls for a plan, only its return does. |

## On real machines

Forty nodes of 4 cores each way, at the same time in one cluster, at commit 655271c: 666 streams and
116,700 messages a second for 40 s, with no fault.

| | copysets | random |
|---|---|---|
| peers a node, those for gossip included | 8-11 | 34-39 |
| server CPU a message | 124 µs | 124 µs |
| TCP segments a second a node, the tunnel's included | 44,800 | 58,700 |
| the whole machine's CPU | 36% | 42% |
| idle server, of a core | 2.4% | 4.1% |
| p50, p99 | 6.5, 11.2 ms | 7.1, 21.1 ms |
| worst second's p99 | 209 ms | 109 ms |

The guess was that the server's own CPU would show the difference. It did not: the cost of the extra
packets appeared in the network's tunnel and in the rest of the machine. This is one run each, on different
machines, and those of the random half lost more time to other tenants (1.0% against 0.4%). So the
packets and connections are firm, and the doubled p99 is only suggestive. Copysets stay.

Random placement, and the test that counted both, are in commit 655271c (`-Dkeelson.placement=random`).
The commit "Remove random placement" took them out.

# Spreading metadata, leaders and health to a thousand nodes

**The problem.** Any node answers a client's "who leads this?", so failover is only as quick as the stalest node.
But no node may keep links to all the others, an idle cluster should cost nothing, and elections must be heard of
with no controller.

## Options

Only the last was built; the others were only reasoned about.

| option | why not |
|---|---|
| Every node follows the controller, as in KRaft | The controller keeps a link to every node, and news of leaders stops when it does. |
| Periodic gossip with random partners | News waits a period at each hop, and a quiet cluster keeps paying. |
| A tree | The fewest messages, but a death cuts off a subtree just when there is news. |
| **Flooding over fixed neighbours** | Chosen. A link loses nothing while it is up, so state is compared once, when it comes up. |

The neighbours are a node's six co-replicas, whose links exist anyway, and four more from two hashed rings, which
keep the graph connected when there are no streams. Flooding sends each piece of news about ten times to each node.
That is cheap for a few bytes, so a delta over 8 KB is only announced, and fetched once.

For health, counting accusers was considered and dropped, since it needs each accusation's withdrawal to arrive.
Instead the accused answers, as in SWIM, and a suspicion is believed only after 750 ms without an answer. The price
is that a death takes over a second to be believed. Failover does not wait for that. A neighbour that has never been
linked gets five seconds more: see [forming a thousand nodes](fleet-formation.md).

## Measured

In the simulator, with 16 streams a node: `mvn test -Dtest=LargeClusterTest -Dnodes=1000 -Dtest.heap=40g`. Its
loops take no time, so these count round trips and timers, and **say nothing about CPU**.

| | 120 nodes | 1,000 nodes |
|---|---|---|
| every node ready, from a common start | 282 ms | 280 ms |
| streams created, and every node knows every leader | 346 ms | 470 ms |
| links a node, 12 s later | 8-12, mean 9.8 | 9-12, mean 10.0 |
| frames a second from an idle node | 130 | 132 |
| ten nodes lose power, the controller's too: all nodes know all new leaders (looked at every 50 ms) | 399 ms | 399 ms |
| changes of leader on streams that kept their leader, and on those that lost it | 0, and 1 each | 0, and 1 each |

On 12 real processes, on a machine busy with other builds, `bin/keelson bench create --streams 2000` had every
stream led in 1.31 s (one run).

## Wrong guesses

- The test first allowed ten links a node. The controller's three replicas are not a copyset, so they have twelve.
- The first run at 1,000 nodes broke the simulator's bound on memory: a 1.5 MB snapshot went into a store of 1 MiB
  whatever room it had. A note now waits for room, and at that size the test gives each store 4 MiB.

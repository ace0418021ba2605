# Sick nodes, and quicker failover

The detector on this page was [later replaced](peer-one-rule.md).

**The problem.** A node was judged by its heartbeats and its disk. One that lost 5% of its packets kept leading at a p99 of 157 ms, one that stood still for
80 ms at a time at 84 ms, and one that was 15 ms further away at 37 ms. And a node that was cut off cost its clients 0.8 s.

## What to measure

| option | verdict |
|---|---|
| Each partition's commit times | Not built. A follower cannot see them, and a leader cannot tell its own fault from a follower's. It would also cost something for each entry. |
| The node's own stalls and TCP's counters | Not built. That needs a rule for each fault, and misses the next kind. They serve only to guess the reason for the status. |
| **Round trips on each link, judged by the peers** | Built. Loss, stalls, distance and a starved CPU all make an answer late. Disks keep [their own detector](peer-slow-disk-detector.md), since their cure differs. |

A ping is late after 8 ms, or four times the other links' 95th percentile. Shares of late pings are compared rather than averages, so one long stall weighs little.

## The versions

All figures are from `SickNodeTest`, in the simulator. "Starved" is an hour of five nodes with 50 partitions, at 10 messages a second, all on CPUs 250 times slower.

| version | 5% loss | leaders moved when all are starved |
|---|---|---|
| 1. Each peer gives a verdict, and a majority decides. Links in doubt are pinged more. | found at 3,000 messages a second | 644 |
| 2. Only busy links are pinged; idle ones use the heartbeats' echo. | **not found** in 2.5 s at 1,500 a second | 191 |
| 3. Peers send shares, and the accused averages them without the worst. Others' nearly late answers excuse too. | found | within the test's limit of 16, by luck: 70 once the faults began 4 s later |
| 4. The excuse allows for chance in so few samples. | found | 110 |
| 5. Instead of both excuses: late means four times the other links' 95th percentile. | found | 0 |

- In version 1 the pings were the load: a node in doubt got 160 more messages a second, and was duly found sick. Idle pings also broke the simulator's rule
  that an idle cluster sends only heartbeats, so the heartbeats now carry clocks.
- Loss shows on each link as a rare wait of 200 ms. No one link was late "again and again", though five together were. That is why version 3 pools them.
- Where every node is near the line, one is always just over it. Versions 3 and 4 excused more late answers, which was the wrong cure, and one run hid that. Version 5 moves
  the line, and is shorter. Six more hours, on CPUs 150, 200, 250, 300, 350 and 400 times slower, moved 0, 0, 40, 259, 150 and 0 leaders with version 4, and 0, 0, 0, 0, **156** and 0
  with version 5. That one hour was not looked into. The price is that on a noisy fleet a mild fault must be less mild to be found.

A node that relapses every minute for an hour moves a partition at most seven times. A sick node gives only to fit followers, so a load that makes any leader
sick stops going round as their hold-downs grow. (That rule, and the allowance for new replicas below, were [later narrowed](simulator-bugs.md#a-leader-that-loses-packets).)

**Followers do not depose a sick leader in a step of its own.** It obeys its peers' figures in the same code that sends its heartbeats, so one that cannot do the
first falls silent and is replaced. The test has such cases: 30% loss, stalls of 400 ms, and 120 ms of delay.

**Too eager, three times.** In a simulated start of 150 small machines, the seeds were swamped by the others and were found sick, which moved the controller. Creating thousands of
partitions on slow machines did the same. For 5 s after a node starts, gains peers or is given a replica, it now takes 20 s of complaints to make it sick. And a flood of 450 MB a second once made its leader sick, because pings queued behind the data. On a link that carries over 40 MB a second, what counts now is the peer's
longest silence in each tick.

**Not seen:** a fault between a node and its clients alone, a steady delay on links as busy as that, and a cluster of two.

## Failover

A link was down after 350 ms. Now it is the gap that the peer has promised (25 ms when busy), plus 100 ms, plus twice its worst recent overrun. A slack of 75 ms was
considered, and would take a stall of 80 ms for a death.

The rest of the wait was in the Java client, which backs off for 100 ms and then 200 unless its *first* Metadata answer names a leader of a higher epoch.
Longest waits in shortened runs of the referee's `failover`, one each:

| | process killed, power lost | cut off |
|---|---|---|
| before | 400 ms | 800 ms |
| adaptive timeouts, and Metadata waits while a leader's link is overdue or just lost | 338 ms | 384 ms |
| a leader without a quorum keeps its publishes for 60 ms | 344 ms | 418 ms |
| Metadata waits until a busy leader has been heard *since the question* | 142 ms | 248 ms |

The second step was a guess, and showed no gain by itself. The client's debug log then showed that it hears of a death within a millisecond, before the node that it asks.

## Consumers in a hand-off

A Java consumer checks its position with the new leader before it fetches there, on a connection where its long poll may have 500 ms to go. A long poll now ends
when another kind of request arrives behind it, and the next ones are brief. The longest delivery in a shortened `slow-disk` was 39 ms, against 130 to 200.

## On real processes

A shortened `sick-node` (10 s of loss, 9 s of stutter) had these p99s for the seconds from each onset: 25, 196, 6 ms and 72, 66, 9 ms. So a fault costs about two bad seconds.
That run failed its limit of 20 ms for the whole fault, at 49 ms, because its faults were a quarter of the real workload's length.

On 120 real machines it missed a loss of 5%, and [was changed for that](fleet-as-they-come.md#sick-nodes).

The whole workloads at 8853187, on another 32-core machine, with no run repeated:

| | result | p99 on the faulted node's streams, ms | longest wait, ms |
|---|---|---|---|
| `sick-node` | passed three times | 9.8; 11.7; 8.4 | 744; 153; 501 |
| `failover` | **failed three times**, on its limit of 300 ms for a wait | 16.2; 14.2; 17.2 | 344; 339; 355 |
| `slow-disk` | passed | 9.0 | 24, and 38 for a delivery |
| `crash` | passed | 9.4 | 383 |

In `failover` a crash cost 157, 147 and 153 ms, a power loss 248, 178 and 355, and a cut 344, 339 and 309. So the single short run above was too kind. The cause is not known. One more back-off in a
few clients would fit.

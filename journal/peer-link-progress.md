# A link is up only while its data moves

**The problem.** An outside audit stopped partitions that had a healthy majority, with no election, in three ways. A leader's data
connection stalled, or its large packets vanished, while its heartbeats passed. A leader's disk froze together with half of its peers',
so that it looked ordinary beside their median. And with one link cut, HTTP publishes through either end failed for as long as that lasted.
All three judged health by something other than progress. `HealthyMajorityTest` tells the stories, and the simulator now
[requires progress during faults](simulator-liveness.md).

## A stalled connection

| option | why, or why not |
|---|---|
| `TCP_USER_TIMEOUT` | It needs no code, but sees only what TCP does not acknowledge. A proxy or a stuck reader acknowledges, and the simulator could not run it. |
| Heartbeats on the data connection | A large frame ahead of them would pass for a death. |
| The sender times its unacknowledged frames | An 8 MB entry on a narrow network looks the same as a stall. |
| Heartbeats say how much was sent, and the receiver watches its socket | The choice. Any byte counts as progress, so only a real stop is seen. It takes 500 ms. |

Closing the link was not enough. A new link opened at once, since a handshake was all small packets, and stalled again; the leader was
never without a majority for long enough to step down. A hold-down would stop that, but would also keep a mended link down while a partition needs it.
So the handshake itself is now the test. Its frames are padded beyond a jumbo packet, and after a stall it sends several each way. While the fault
lasts the link is simply down, and everything that already handles a cut applies, `/readyz` included.

## A frozen leader among frozen peers

A disk is now compared with its second quickest peer: a commit takes two disks, so two quick peers could do without it. Keeping a
debt for each pair of nodes would follow a partition's own replicas more exactly, but the hold-down, the order of candidates and the status all rest
on one verdict for the node. The hand-off itself is still decided for each partition, by whether it has a follower that is fit.

## One link cut

| option | why, or why not |
|---|---|
| Move the leader to a node that reaches everyone | There may be none, and a node with no replica has no say. |
| Tunnel the whole link through a third node | It hides the fault from Raft too, and doubles that node's bulk traffic. |
| Relay one publish at a time | It keeps order with no thought, and caps a partition at one publish a round trip. |
| Relay calls over a route that names one link of the third node | The choice. The route ends with that link, so no call arrives behind a lost one. |

Requests to a group's coordinator are not relayed. An old commit still on its way by one path could land after a newer one by another,
and a Kafka client can go to the coordinator itself.

## What the new liveness check found

The first run failed 5 of 400 seeds, and the next 15 of 2,500. In the order in which they were understood:

1. A new partition waited 3 s for its preferred leader. It now waits 1 s.
2. The restart wait counted ticks, so on a busy loop 30 s became 32.
3. A node that was cut from most of its neighbours took no gossip from the other links that it had.
4. Lost large packets were found on one link after another, 500 ms each. The end of any link now has all the others tried with a large message.
5. Two replicas that were both leaving a partition did not gossip, so after a reboot each waited the full 30 s to hear the other.
6. A replica that refused a pre-vote because it preferred itself then sat out its own back-off, of up to 1.3 s, and the two could take turns at that.
   It now asks at once.
7. **The mirror image of the audit's fault.** The heartbeats stalled while data flowed. Data counted as a sign of life, so the link stayed up for ever on
   a stale report: a term ceiling of "cannot vote yet", or a disk that had once been full. I had thought about one of the two connections only.

A first search of 70,000 seeds then failed 40, and the next of 100,000 failed 9. None lost a message.

8. A leader that reached only full or slow disks refused or crawled for ever, and never looked stuck, while a healthy majority lay beyond a cut.
9. A frozen leader whose memory was full kept its partitions, because its followers' disks still counted as slow after they had recovered.
10. Ties between pre-votes were broken by chance after three attempts, and with five voters they knocked each other out for seconds. That was the
    second bug in this rule, so it became simpler: the lower replica wins only while the two requests are crossing.
11. A partition with no leader never counted as stalled, since each publish was refused after half a second. Its retries filled the node's budget.
12. A node that woke from a pause excused its peers for the pause on top of what it had just read, and so trusted a dead link for as long again.
13. A node that was cut off from gossip kept sending to one replica that knew no leader.

Four kinds of failure were the check's own. It expected a relay through a node that the entrance had never heard of. It took a node to have heard a peer with which
it shared nothing. It called a disk healthy that the load alone had put a second behind. And it restored all seeds to before their cluster was founded.

## The last stalls

The next search of 100,000 seeds had six more stalls that were the system's. Each history was replayed with only its own rule switched on,
stayed the same up to the stall, and passed. The stories are in `HealthyMajorityTest` and `ElectionTest`.

14. A frozen leader that reached only one quick peer was never declared slow, and so stayed in the way for 2 s rather than 1 s (two seeds). It
    now also compares its disk with the partition's followers. My first rule, any disk that takes over 500 ms, deposed leaders under plain overload.
15. A slow leader handed off again and again to the preferred leader, which could reach no majority. A follower that has failed to take over
    now goes last. The test for this showed another fault: the 5 s pause after a failed hand-back also held up an urgent hand-off.
16. A leader's syncs were quick again, but one crawling job held all its memory. It appended nothing, so it looked neither stuck nor slow. Half a
    second with no room now counts toward the verdict on the disk. Reporting it to peers as latency was not kept: they refuse publishes on that figure.
17. After a restart, a replica with a majority for a high term waited for the remaining voters, and gave way meanwhile to a rival in a low term that
    the restarted voters could not follow. While it waits, it now gives way only to a longer log or to a term as high as its own.
18. A stall struck the handshake that followed another stall, and the handshake took 2 s to time out. For a node that has been linked before, it takes 1 s.

## When a link counts as down

A link is two connections, one for heartbeats and one for data. It is down after a silence of 125 ms if it is busy (`Pinger`) and has been steady, and of up to 350 ms if not, or if it is new (`SilenceTimeout`). It is also down when either connection has made
no progress for 500 ms while the other has, not counting the time for which the shards at its ends are behind. Both limits are 650 ms longer while most peers are starved or lose packets. A new link must first carry large frames both ways, so one that loses large packets stays down.
Raft treats all of these as a cut. Publishes, reads, commands and groups' requests for a node that is out of reach go through a third node that reaches both (`Relays`).
A node that is left in a minority and leads nothing closes its Kafka connections at once (`Connections.hangUp`).
A Metadata request that names a leader which may just have failed waits for the election, for at most 400 ms, so that the client need not ask twice.

Behind a load balancer a node forwards to every other. Links that neither end keeps for a partition or for gossip share the heartbeats of eight, with up to 2.4 s between two (`HeartbeatPace`).
A call that waits for a whole tick asks for a heartbeat, so a silent leader's link is down within 300 ms of a publish. Such links do not count towards a node's sickness.

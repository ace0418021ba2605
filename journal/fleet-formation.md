# Forming a cluster of a thousand machines

## The problem

**All at once, on seeds of one core: too slow.** Of 992 nodes, the three seeds had formed after 25 s. At 63 s
98 nodes had joined, at 74 s 109, and at 122 s 707, when it was stopped. The controller had moved twice, and
up to 153 members were taken for silent. Our script made matters worse by creating 16,000 streams at 76 s.

The first seed's machine was 99% busy, with about 880 peers connected and some 4,400 sockets. The server had only
22% of it; the network's tunnel had 21%, and other tenants 27%. With seeds of four cores, and starts spread over 42 s,
all 995 had joined 14 s after the last start.

A busy seed was given more work in three ways. Every empty node greeted every seed each second or two, and hung up
on the last greeting if it was still unanswered. To register, it opened links to a seed and to the controller, each with
heartbeats for ten seconds more. And a new member whose first link was slow was taken for dead, so its neighbours
linked to further nodes.

## The design

- **A visit in place of a link** (`peer.Visits`): one connection, one question, one answer, ten seconds' patience.
- **An empty node waits on one seed**, chosen at random, which answers when it has a cluster. After a failure it tries
  the next, with a pause that doubles from 0.1 s to between 4 and 8. Only seeds poll each other. A node cannot tell
  from a list of names whether it is a seed, so it learns that by being asked.
- **It registers by a second visit to that seed**, which passes all its visitors on in one request at a time
  (`cluster.Introductions`). So a join costs one seed two connections. The metadata comes from neighbours, as it always did.
- **A first link gets 5 s** before its other end is suspected, and suspicions age only while this node is running.

Only reasoned about: a longer back-off alone, which makes every join slow and still polls; and refusing visitors above a
small number, which saves nothing where the cost is the connection. The handshake's 2 s and the redial's 300 ms are
unchanged, since a seed now has no more links than any other node.

## Measured

In the simulator every packet waits its turn for one slow processor at each end, and the first to a new peer takes up
to 2 s more. The queue has no bound, so this overstates a collapse. Nodes start over 5 s.

    mvn test -Dtest=MassStartTest -Dnodes=1000 -Dtest.heap=20g

| 1,000 nodes | a packet | all ready | taken for dead | a seed's peers | its connections | its packets |
|---|---|---|---|---|---|---|
| before (685883d) | 50 µs | 18 s | 154 | 999 | 6,300-12,800 | 254,000-320,000 |
| before | 100 µs | none in 120 s | | 999 | 78,000-93,000 | 1,185,000 |
| after | 100 µs | 11 s | 0 | 365-372 | 717-761 | 8,000-9,100 |
| after, all restarting | 100 µs | 7 s | 0 | 999 | 1,381-1,633 | 16,000-18,500 |

With visits alone, at 150 nodes, 47 were still taken for dead; the 5 s for a first link made that none.

With 80 real processes on one machine, 77 were started first, and then the seeds, each held to a tenth of a core. The
machine's load average was between 20 and 150, so times are rough. Figures are for the three seeds together.

| | before (29863a3) | after |
|---|---|---|
| connections made to them | 3,086; 4,628 | 359; 316 |
| packets that they sent until all were ready | 21,800; 21,600; 35,500 | 3,400; 4,200; 3,200 |
| all ready | 60, 23, 19, 29 s | 26, 21, 17 s |
| their CPU until then | 17.0, 6.8, 5.6, 8.2 s | 7.7, 6.1, 5.1 s |

Time and CPU hardly differ, against our guess. The seeds used all that they were allowed either way, probably on
starting a JVM: 77 joiners on loopback are too few and too cheap to overwhelm them.

On real machines, 1,000 nodes started at once on 750 machines, with seeds of one core, were all ready in 36 s, and
4 s after the last had opened its ports. The first seed used a quarter of its core, and had at most 170 sockets on its peer port
in samples 6 s apart.

Creating 16,000 streams straight afterwards went badly. In 46 s nodes logged 8,400 stalls of their loops, 548 were taken for silent,
and there were 6,700 more elections than streams. Of the 548, 491 shared one core with another node. The median node used a third of a core
meanwhile, probably much of it in the compiler; it was not profiled, and nothing was changed. See [the figures](fleet-chosen-machines.md#a-thousand-nodes).

## Who may join

We stopped a cluster of 120 and started four smaller ones on the same hosts, with empty folders and other seeds,
within a second or two. Empty nodes took on the old cluster's identity and its 2,000 streams, and never became ready.
An empty node joined the first cluster that greeted it.

Believing only the seeds would strand a wiped node while they are down. So a caller is believed too, if it wants this
node's id or a seed, and either has the same list of seeds or was founded by one of them (`FormationTest`). An empty
node with an old member's address, id and seeds still joins the old cluster: it cannot be told from a wiped disk.

## Five streams that elected for no reason

Three times in the run on 995 machines, five streams elected a leader with no fault. A node there leads 16 streams in
three copysets, so five is one copyset. In the simulator, with 12 such nodes and 20 seeds for each case:

| what happens to one node | runs with no election | some of its streams | all 16 |
|---|---|---|---|
| one link is cut for 2 s; or one connection is reset | 20; 20 | 0 | 0 |
| it stands still for 275 ms | 20 | 0 | 0 |
| for 300 ms | 15 | 5 | 0 |
| for 325 ms | 8 | 7 | 5 |
| for 375 ms | 0 | 0 | 20 |
| its network is out for 250 ms | 9 | 11 | 0 |

So it takes a stall of the whole node or its network, of just about 300 ms. Three of so nearly one length suggested
one piece of work, and there was one: **describing 16,000 streams to a client** took the loop 255 to 328 ms the first
time, on four nodes each held to one core (rough). Each shard of the load generator asks for that as it starts.
The run's logs were not checked for it, so this is the likely cause and no more.

Such answers are now made in slices and encoded off the loop (`kafka.LongAnswers`, 7e9723c). They take 300 to 575 ms, and no
node stood still for 200 ms meanwhile. A node that does now logs it. One topic's partitions are still a single slice.
Creating 16,000 streams on 12 nodes of a busy machine also stopped loops for up to 362 ms; that is unchanged.

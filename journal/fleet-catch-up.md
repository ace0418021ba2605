# A catch-up that showed in live latency

**The problem.** On 120 nodes, after two minutes of 2 s fsyncs, node 63 was about 1.7 GB behind. For three
seconds of its catch-up the busiest stream, of about 6,500 messages a second, had a p99 of 170 to 350 ms.
Twelve nodes and a fault of 20 s had shown nothing of the kind.

**Where the time went.** The stream's new leader answered every publish within 50 ms by its own histogram,
and its fsyncs were quick. But producers stay connected to the old leader, which forwards for them, and
node 63's histogram has the long waits. Its process used 115 to 120% of a core in those seconds, against 25% before.
So the forwarded answers waited behind the catch-up, in the link or in the node's one loop. It was not
profiled. Some of that CPU may be the compiler, meeting large appends for the first time.

**Tried: a pace that sees more than disks.** `Pace` backs off only when writes are slow. The change timed one
catch-up chunk at a time until its acknowledgment, and backed off when that was late as well.

| | without | with |
|---|---|---|
| 120 nodes: worst second of the catch-up | 330 ms | 94 ms |
| three local nodes, 14,000 messages a second, 30 s fault: the same, four runs each in turn | 25, 13, 15, 10 ms | 29, 15, 9, 14 ms |

The first row is not a fair comparison: the second run had 6,000 streams, so its busiest was a third
quieter. The second row is fair, though rough, being from a busy machine; it does not show the problem at all.
The change also holds a catch-up at its slowest pace on any network with a long round trip.

**A fair trial on real machines.** Two clusters of six 4-core nodes, 18,000 messages a second over 100 streams with
Zipf 1.2, and 2 s fsyncs for a minute on the leader of the busiest. The builds (7d9d25e and ed1e4e6) swapped
clusters after each run. Each cell is the affected streams' p99 in the 15 s of catch-up, in ms, for two runs.

| | without | with |
|---|---|---|
| first set of machines | 192; 192 | 47; 169 |
| second set | 13.1; 23.5 | 12.5; 20.6 |

So the problem is real, depends on the machines, and is eased but not cured. The change was kept (c9f59db). Without it,
each bad run had five seconds running with a p99 of 209 to 254 ms; with it, one run peaked at 117 ms and the other had two such seconds.
That plateau is just above TCP's shortest retransmission timeout, which points to lost packets rather than a busy loop:
forwarded publishes share a connection with the catch-up's bursts. Retransmissions were not counted, so this is a guess.

**What is left to try:** a connection of its own for catch-up; a top pace for the receiving node, not for each of its
leaders; sending a slow node's producers to the new leaders during the fault.

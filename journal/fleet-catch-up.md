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

**The guess was wrong.** The same recipe, with a fault of 42 s and that change switched off, gave the plateau again on one
of two sets of machines: 266, 296 and 271 ms in three seconds running. This time the kernels' counters and `ss -ti` were sampled. In those
seconds there was no retransmission timeout and no drop. The busiest stream's leader had 3 to 4 MB standing in its send
buffer, which is all that Linux allows by default, on a link that carried less than the pace asked for. The answers to forwarded publishes
stood behind that. The plateau was the buffer's size over the link's speed, and only by chance near TCP's timeout.

Hardly a packet was lost anywhere. In 24 runs there were 583 million segments, 3,393 were retransmitted, and the receivers
reported 3,388 of those as duplicates. They were tail loss probes, which TCP sends when an answer is merely late. So options
for quicker retransmission were not tried.

**The cure: a window.** A rate can only be corrected after a queue has formed. Now a leader asks for a receipt behind its chunks, and
keeps about 128 KiB in the link (`Window`), so a link that narrows stops the catch-up at once. If that is too little to gain on
the streams, as over a long round trip, the window doubles each second until it is enough. The receipt also says how many leaders
are feeding the node, and they divide one top pace of 48 MB/s: five had sent up to 143 MB in a second, and those were the
worst seconds. The timed chunk of c9f59db is gone. `CatchUpTest` has the story, and fails with the old `Feeder`.

Two sets of machines again, the builds changing places after each run. The affected streams, in ms:

| | timed chunk | window |
|---|---|---|
| p99 in the 15 s of catch-up, four runs each | 20.2, 32.5, 24.5, 26.2 | 24.5, 23.0, 36.2, 17.0 |
| p99 during the fault, in those runs | 25.6, 30.4, 24.5, 27.9 | 22.5, 29.2, 33.9, 22.0 |
| seconds of catch-up | 5 to 7 | 7 to 14 |
| the node's link capped at 320 Mbit/s, two runs each: p99 | 117, 88.0 | 65.0, 62.2 |
| the longest wait | 270, 270 | 93, 86 |

On the open network neither build showed the plateau, and they cannot be told apart: these machines' noise is larger than any
difference. On a link that the catch-up fills, the window cuts the longest wait to a third. It does not make that case free, and it
makes a catch-up, or the filling of a new node, slower.

On 120 nodes, after two minutes of fault, the catch-up took 32 and 28 s in two runs. Its p99 was 14.3 and 17.3 ms, and its worst second 40 and 36 ms.

**Also tried,** once on each set: the shared pace alone, half of it, and chunks of 32 KiB. Two of those six runs had a second at 165 and 184 ms, and
none stood out from the noise for the better. CUBIC in place of the machines' BBR was worse in both of its runs, but one had a machine that lost 40% of
its time. Two more, with CUBIC between nodes only, went as their stolen time did.

**Only reasoned about:** a connection of its own for catch-up. It would empty the send buffer, but not the queue in the network below, and
a stream's entries would have to change connections in order. And sending a slow node's producers to the new leaders, which
costs older clients a back-off of 100 ms each.

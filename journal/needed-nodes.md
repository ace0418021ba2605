# A node that is needed keeps leading

**The problem.** Two bugs ended alike, with one node leading everything.

- **CM1.** On [three capped machines](capped-machines.md#why-the-fault-hurts), a slow disk left two nodes to fill their network. One of them then looked sick, and the third could not carry the whole load.
- **LS1.** Two calm peers [kept any number of noisy nodes out](return-on-trial.md#a-disk-that-is-nearly-slow), even if one of the two had been drained and could lead nothing.

The logs of the three collapses show one verdict of stalls and two of lost packets, each while the other node was still `slow`. Those verdicts lasted 3.4 to 5.3 s, and the least possible is 3. The size of the symptoms was not logged.

**The rule.** A node is *needed* while fewer than two of the nodes that share its partitions are fit. It then stands back only for a plain fault.

- Noisy fsyncs do not keep it out.
- If its links have carried over 20 MB/s in the last five seconds, the limits of its [three symptoms](three-symptoms.md) are ten times as high: a second of stalls in five, 3% of its packets, or about 200 ms on its links.
  Ten is a judgment, and was not measured. A loss of over 5% is found as before.

Nothing changes for a slow, frozen or full disk, or for a node that is dead or cut off.

## The options

None of the others was built.

| option | |
|---|---|
| A mild verdict counts only while a *majority* of the peers are fit | In the logs of [120 noisy machines](where-the-time-goes.md), 56 nodes stood back at some time, and 20 of them then lacked such a majority. They could have returned too soon, and left again. |
| **Only while two are fit** | None of the 56 ever lacked two, nor did any of the 68 verdicts of sickness. Had no node ever returned, two of the 56 would have. So that fleet should move the same leaders as without the rule. |
| Each partition's leader decides, by its followers | The node would still be sick, and send its clients away. And once the slow node had caught up, it would hand everything to the one fit peer after all. |
| Count a recovering peer as fit | A sick node hands off to fit peers first, and the catch-up that fills the network can outlast the verdict `slow`. |
| Raise the limits at any load | At a light load one node can lead everything. A second sick machine would be hidden later for no gain. |

## Shown by

Five cases in the simulator failed before the rule, with no partition left on the second node or all twelve on the first.

| test | |
|---|---|
| `NeededNodeTest` | Beside a slow disk, a busy node with 1% loss, stalls of 25 ms or a delay of 15 ms keeps its partitions. It gives them up once the other is fit. With 5% or 30% loss, stalls of 400 ms, a frozen disk or little traffic, it gives them up anyway. |
| `NoisyDiskTest` | A noisy node leads again when one of its two peers falls sick, and one of two does after a drain. |

The simulator has no cap on a whole machine's network. So these tests inject the symptoms, and show who leads, not the collapse.

Three real nodes on one machine took 21 MB/s in twelve streams. One disk got 200 ms more, and then a second node 15 ms of delay, which stayed after the disk was healed. Each build ran once, and nothing was lost.

| | partitions led beside the slow disk | once it is fit | p50 over 50 s | p99 |
|---|---|---|---|---|
| 0.5.0 | 0, 0 and 12 | 4, 0 and 8 | 2.4 ms | 41 ms |
| with the rule | 0, 6 and 6 | 6, 0 and 6 | **7.6 ms** | 42 ms |

One node could carry all of that load, so these waits show the rule's cost and not its gain.

## What it costs, and what is left

- On three busy nodes, a mild fault is not hidden while another node is slow or recovering. That can be 21 minutes, if the other waits for a trial. Beside a slow disk less is lost, since every commit needs the faulty node anyway.
- A noisy node that has returned stays when its peer is well again, as one does that was never slow.
- Two fit nodes can still lead for many that stand back. Two nodes of three that were plainly sick, or have slow disks, still leave everything to the third.

## On capped machines

**The question.** Does the collapse of [three capped machines](capped-machines.md) at 72,000 messages a second still happen? Only separate machines have a network that one node can fill.

**The answer.** Yes, in one run of four. No node was called sick beside the slow disk, as one was in four of nine runs before. But in one run a second machine lost half of its CPU, and its own disk was called slow, with fsyncs of 25 ms.
The rule leaves that verdict alone, so one node was left to lead. The runs are too few to show a gain, and CM1 stays open.

The machines, the caps and the load are those of that page, with c30556e46. The rows are in the order made, and every message was read back.

| build | a second | cores stolen from each node, of 8 | p99 before, ms | with one disk at 2 s | in the 15 s after |
|---|---|---|---|---|---|
| new | 72,000 | 1.2; 1.1; 1.1 | 368 | 271 | 266 |
| new | 72,000 | 1.0; 1.3; **4.0** | 124 | **4,400** | **9,700,** and 17 s at most |
| 0.5.0 | 24,000 | 0.6; 0.6; 1.7 | 40 | 77 | 17 |
| new | 24,000 | 1.7; 0.9; 2.4 | 37 | 122 | 148 |
| new | 72,000 | 0.3; 1.4; 1.8 | 283 | 228 | 271 |
| new | 36,000 | 0.6; 0.9; 3.0 | 266 | 139 | 50 |
| new | 72,000 | 0.7; 1.0; 0.8 | 28 | 689 | 344 |

The lower rates were to find one that stays under 20 ms, for either build. None did. At 24,000 the new build was the slower, on hosts that took more.
At 36,000 the starved node was called sick four times in 41 s, from the warm-up on. Whether it led anything after the first was not looked at.

## Two gaps closed

Both are shown in the simulator alone, by `NeededNodeTest`. The capped machines were not run again.

- **A disk's verdict (CM1).** A needed, busy node now bears fsyncs of up to 200 ms, unless its memory is short. The collapse above had 25.
- **The 21 minutes (K24).** A node that bears a symptom says so in its heartbeats. Its peers then do not count it as fit, and end any wait for a trial. Once one has passed its trial, the node is no longer needed, and hands off to both. In the test that takes about a minute, against five.
  The other way, to count a waiting peer as fit, would have sent everything to the third node for that minute.

A mild fault is still borne while a peer is slow or in its hold-down, and two plain faults still leave one node to lead.

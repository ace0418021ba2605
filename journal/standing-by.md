# A starved node stands by

**The problem.** On [120 shared machines](fleet-of-0.6.0.md), 45 nodes with no injected fault handed off 1,120 leaders in five minutes, and 635 were handed back. About 950 moves were needless (K21), and the aim is 100.
A starved host has lulls. Each earlier rule asked whether the node looked well, and in a lull it does. None asked what its return would gain.

**The rule.** Among noisy hosts, a node that was sick or mildly slow *stands by* (`StandBy`). It asks for no partition, and no peer hands it one for a mild fault.

| | |
|---|---|
| noisy | It, or most of its peers, have lately had a quarter of the limit of stalls or of late links. On quiet hosts nothing changes. |
| mild | Fsyncs that averaged under 200 ms, or a symptom under ten times its limit. That is [the needed node's](needed-nodes.md) line too. A plainly slow disk returns after 15 s, as before. |
| it ends | when fewer than two peers are fit, one leads over half of its `--capacity`, the hosts are quiet, the node restarts, or 21 minutes have passed. The log says which. |

Of two fit followers, the one with fewer late fsyncs now gets a hand-off, unless the leader is loaded. A node that stands by says so as a trial that asks for nothing, which 0.6.0 obeys too.

## The model

`SharedHost` takes a drifting share of a simulated node's time: a tenth on the median host, up to 70%. It stops the process, and delays each fsync up to four times. It has no network delay.
The fleet's histograms were not kept, so one run of 30 nodes was compared with its counts, and two constants were changed once. With 0.6.0's rules the model then hands off 1,100 and hands back 600, against 1,120 and 635.

Thirty nodes in three racks had 180 streams and 360 messages a second, for 45 s and then the 280 s that count. One disk took 2 s for 20 of them. Each row is the mean of six seeds, scaled to 2,000 streams. Each design adds to the one above.

| design | a node's own, the first time | its own, again | another's | handed back | elected | **needless** | the range | p99, ms |
|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 687 | 226 | 187 | 600 | 0 | **1,013** | 722 to 1,578 | 21.5 |
| a starved node stands by | 544 | 24 | 231 | 19 | 0 | **274** | 200 to 367 | 21.3 |
| the calmer follower gets a hand-off | 500 | 22 | 191 | 50 | 0 | **263** | 211 to 333 | 20.9 |
| a mildly slow node hands off only to fit ones | 474 | 0 | 128 | 50 | 0 | **178** | 67 to 244 | 21.3 |
| and so does any sick one | 437 | 0 | 74 | 48 | 0 | **122** | 67 to 156 | 21.1 |
| instead, no mild fault hands off to a node that stands by | 452 | 0 | 91 | 41 | 34 | **165** | 67 to 278 | 21.0 |
| **and a node closes no links over a partition that it so keeps** | 441 | 0 | 89 | 41 | 0 | **130** | 56 to 278 | 21.2 |

The fifth row would leave a plainly sick node leading, so it lost. The last two have this release's quicker spares. For the last, only the three seeds with elections ran again. Staying out costs no p99, and gains hardly any. A third of the nodes end up leading nothing, and the busiest leads 2.0 to 2.7 times its share, against 1.8 to 3.0.

These were tried on 39 nodes, with three seeds. 157df7366 and b5633a0b1 have all the designs, and 16e782ea9 removed those that lost.

| design | needless | |
|---|---|---|
| 0.6.0 | 820 | |
| standing by | 336 | |
| a starved node never returns | 279 | Nearly all that is left is then second-hand, and three nodes could come down to one. |
| it stays out though only one peer is fit | 325 | So the guard against that costs next to nothing. |
| a disk is compared with the median peer's | 236 | One seed got worse. It would also hide a mildly slow disk where half are slow. |
| the follower with the quickest fsyncs gets a hand-off | 257 | No better than the calmer (251), and on quiet hosts it would send all partitions one way. |

**Wrong guess.** I took the returns to be the whole problem. With none at all, up to 359 partitions still went round copysets whose nodes were all starved.

## What stands in the way

- **100 moves.** What is left is mostly a sound receiver that is starved later. It could keep what it has inherited, but those streams would then wait for it. A move that takes a partition off a starved machine is needless only by the count.
- **1.15 times.** Who leads does not decide it. Until its spare votes, a partition needs both other replicas, starved or not. The model's single windows gave 0.4 to 3.1 times with no order among the designs.
  Two rounds of `keelson bench starved` gave 1.24 and 1.35, and no other leader moved. The host took 16% of that run, so it settles nothing.
- A loaded cluster on noisy hosts brings its starved nodes back, and may move them again.
- **[On 120 machines](fleet-of-0.7.0.md#the-moves) the rule showed no gain,** since real hosts often look quiet. Three real nodes on a busy machine followed it: one stood by after a disk of 100 ms, and returned 12 ms after a peer was found slow. That peer, whose disk had taken 2 s, led again 14 s after the heal.

## A load that slows a disk

At 350,000 messages a second on three nodes, a sound node had seemed to hand off its partitions (K36). Six runs with their logs, three of 0.6.0 and three of 7ed6e7251's rules, showed that in four.
Each time its disk was found slow in the warm-up, with writes of 86 to 279 ms against its peers' 5 to 11. The files were in memory, so the load or the host did that. One of the four had 15% of its time stolen, and the others under 1%.

So a loaded node now bears fsyncs of up to 200 ms, as a needed one does, unless its memory is short. Commits do not wait for its disk, and its peers have no room to spare.
**That gain is shown only in the simulator.** Those logs did not say whether memory was short. In two later runs with 11% stolen, the nodes fell behind until their volume was full, and some left with writes of over 500 ms and short memory. K36 stays open.

## Counting

`bin/fleet-times` prints a run's needless moves from the nodes' counters. A node's log has each verdict with its figures, and each beginning and end of a stand-by.

## A sickness's last stall

A node on quiet hosts stood by for 50 s after its CPU was no longer starved, and `SickNodeTest` failed. A sickness ends after 3 s, but its last stall stays in the window for 4.8, and was then remembered as the host's noise.
Now nothing is remembered until the window has passed the sickness. The model's figures above are from before that.

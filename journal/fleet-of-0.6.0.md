# The fleet of 0.6.0

**The question.** On 120 nodes, is a slow disk's p99 within 15% of the same streams' just before? Does a freeze with a second slow disk beside it, or a power cut, lose anything? And has [the margin for a return](return-on-trial.md#a-disk-that-is-nearly-slow) stopped leaders from moving?
One machine has neither a network nor hosts that starve each node in their own way. Twelve machines went first, to show what they can and to rehearse.

**The answer.** Nothing was lost, and on twelve machines a second fault cost no more than a first. All three aims of time and calm were missed.

| aim | 12 nodes | 120 nodes |
|---|---|---|
| a slow disk's p99 under 20 ms where a bare round trip's is under 8 | two such windows: 17.0 and **24.5** | no such window |
| within 15% of the window before, by the median of five | **1.38** | **1.38** |
| under 100 moves on streams with no fault, but for a starved machine's first | 32 in all | **about 950,** of 1,671 in all |

## The runs

Each is one run, from the release archive: twelve nodes of e235e61b1, and 120 of c4d305972. The machines are [as before](where-the-time-goes.md#the-run), and were taken as they came. They took 7 and 110 core-hours.
The steps are those of that run, with these settings. The power cut came from outside at second 265, and the node was started 5 s later.

    FLEET_RACKS=3 FLEET_WARMUP=45 FLEET_SECONDS=290 FLEET_BENCH_OPTIONS='--reread --watch 47:265-285'
    FLEET_CREATE_OPTIONS='--topic-setting retention.ms=130000'
    FLEET_FAULTS='20 slow 17 2000; 40 heal 17; 60 slow 58 2000; 80 heal 58; 100 slow 108 2000; 120 heal 108; 140 slow 39 2000; 160 heal 39;
      180 slow 71 2000; 200 heal 71; 215 freeze 93; 230 slow 91 2000; 250 heal 93; 250 heal 91'

Moves in the warm-up are not counted: 32 and 396. The windows' length was chosen before either run, as [on one machine](starved-machines.md#the-windows). `bin/fleet-times` printed the tables.

**What was checked.** The live consumers read and checked each acknowledged message: 11,243,581 and 109,730,904. After the power cut, all that had not expired was read again. The report says `INCOMPLETE`, since the rest had.
One of the forty load machines' files could not be fetched, so the figures lack 54 of the 2,000 streams. Its own last line showed no violation and no unanswered message, and a p99 of 90 ms.

## The windows

Each p99 is in ms. "Before" is the same streams, over as many seconds.

| fault | 12 nodes: before | in it | ratio | bare, in it | 120 nodes: before | in it | ratio | bare, in it |
|---|---|---|---|---|---|---|---|---|
| first slow disk | 17.3 | 29.8 | 1.72 | 10.8 | 90 | 176 | 1.96 | 60 |
| second | 29.8 | 41.2 | 1.38 | 15.2 | 112 | 88 | 0.79 | 51 |
| third | 15.6 | 19.7 | 1.27 | 11.0 | 62 | 360 | 5.78 | 68 |
| fourth | 14.9 | 24.5 | 1.65 | 7.1 | 35 | 48 | 1.38 | 81 |
| fifth | 17.3 | 17.0 | 0.98 | 7.3 | 161 | 112 | 0.69 | 65 |
| a freeze | 17.0 | 15.9 | 0.94 | 9.7 | 65 | 48 | 0.74 | 46 |
| a slow disk beside it | 16.6 | 17.3 | 1.04 | 11.7 | 43 | 51 | 1.19 | 46 |

On 120 nodes the controller ordered spares 3 to 4 s after each fault's second began. The fifth disk's node and the last one had been sick or slow by themselves, and led nothing. The last still had its spares. So those two windows flatter.
In the third window, three of the disk's six usual partners were found slow or sick by themselves. A partition has one spare at most.

## Where the time went on 120 nodes

| ms, seconds 0 to 260 | half | 90% | 99% | 99.9% |
|---|---|---|---|---|
| **a publish** | **12.3** | **28** | **90** | **266** |
| **the limit** | **10.7** | **24** | **70** | **170** |
| a bare round trip | 3.8 | 16 | 62 | 158 |
| the generator's lateness | 0.3 | 1.3 | 11 | 38 |
| inside the leader's node | 7.2 | 13 | 30 | 88 |
| of that, one follower, there and back | 8.0 | 19 | 63 | 175 |
| a write and its fsync | 2.9 | 5.0 | 13 | 38 |
| a thread's turn | 0.2 | 0.4 | 1.6 | 4.9 |

The hosts took 12% of the median node's time, and 61% of the worst one's. From load machines they took 1 to 55%. A publish is 1.15 times the limit at the median and 1.3 times at p99, as in the run before.

## What stands in the way

- **20 ms:** the machines. The limit is 70.
- **15%:** on twelve machines, the median rises by up to 3 ms for a fault's first six seconds, until the spares vote. Finding the disk takes 1.2 s, the controller waits 1 s, and the swaps are spread over 3.5 s. [Shortening the last two](starved-machines.md#what-did-not-help) gained nothing on one machine.
  That is not all of it: without their first seven seconds, the windows' median ratios are still 1.22 and 1.11. Single windows also differ by more than the aim, in both directions. A fourth voter at all times would close the first gap, for a third more disk and network, and was not built.
- **100 moves:** 45 nodes with no injected fault handed off 1,120 leaders, and 635 were handed back. At most 720 of these were a node's first share. The consumers saw 5.8 moves a second, against 8.4 in the run before, whose hosts were worse, so the margin's gain is not shown.
  Each return counts as a move. To meet the aim, a node that has been starved would have to stay out for the whole run, and a third of the nodes were. Their partitions would fall on the rest, which nobody has tried.

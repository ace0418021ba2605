# Packing on real volumes

**The question.** The model of a capped volume has no page cache, no file system and no discards. How many JSON events a second do three real machines carry on disks of 125 MB/s and 3,000 operations, through a slow disk, with packing and without?
And what do several consumers, a bucket and a crash cost there? One machine cannot cap three disks apart. It takes three nodes and two load machines.

**The answer.** Packing takes the volume's bytes out of the way: 2.3 to 2.6 KB are written for each KB published, where 0.5.0 writes 7.8. The next limit on these machines is the network, at about 150 MB a second out of a node.
**No run met a p99 of 20 ms,** even before its fault, so the aim of 1.5 times the rate under 20 ms is not shown here. [The model](store-packed-log.md) met it once.

## The runs

Three nodes and two load machines had eight shared cores each. Their traffic goes through a tunnel on those cores. The disks were capped by the host at 125 MiB/s and 3,000 operations, and nothing was added to an fsync.
Each node had `--memory 2g`, and another process held all but 2 GB of the page cache. The load was `bin/fleet`'s, with 300 streams, 4,500 producers, `--json-events` (0.81 KB each), 100 s of retention, and one disk at 2 s from second 25 to 50.
Each row is one run, in the order made. The host took up to 1.9 cores of one node in some, and 3.1 in one. Every run that ended read all its messages back once and in order.

| build | a second | a disk writes, MB/s | operations | cores | p99 before the fault, ms | in it | in the 15 s after | a sound node was found sick |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 48,000 | 99 to 106 | 2,500 | 1.3 | 122 | 632 | 35 | |
| packed | 48,000 | 34 | 2,350 | 1.6 | 28 | 86 | 41 | no |
| packed | 72,000 | 43 | 2,200 | 2.1 | 48 | 592 | 8,500 | yes |
| 0.5.0 | 72,000 | 122, the cap | | | fell behind for good | | | |
| packed | 120,000 | 67 to 85 | | 2.4 to 3.4 | fell behind for good, with 150 MB/s out of one node | | | |
| packed, three consumers, a replay and a bucket | 72,000 | 43 | 2,100 | 2.4 | 107 | 1,400 | 1,800 | no |
| packed, 1 KB of noise | 36,000 | 91 | 2,500 | 1.1 | 33 | 133 | 107 | |
| packed | 72,000 | 44 | 2,250 | 2.0 | 45 | 618 | 605 | no |
| with syncs 2 ms apart | 72,000 | 44 | 1,600 | | 2,800 | 3,700 | 6,800 | yes, all three |
| packed | 72,000 | 44 | 2,300 | 1.9 | 136 | 302 | 646 | no |
| packed | 72,000 | 45 | 2,300 | 2.0 | 893 | 913 | 1,300 | in the warm-up |
| with no flood at a hiccup | 72,000 | 44 | 2,350 | 1.9 | 58 | 477 | 8,000 | yes |
| packed | 72,000 | 44 | 2,300 | 2.0 | 50 | 735 | 751 | no |
| with no flood at a hiccup | 72,000 | 44 | 2,300 | 2.0 | 30 | 6,600 | 10,100 | yes |

The packed builds are several commits from the log's packing to just before a9d12d309. After 110 s at 48,000 a second, a node kept 1.2 to 1.7 GB, against 4.7 to 5.2.

With 2,500 streams of noise at 25,000 a second, a node was killed and its page cache dropped. It listened after 18.8 s, having read 773 MB and written 509. The aim is 10 s (SC6).

## Why the fault hurts

The sound disks are not the cause: their syncs took 1 ms throughout. At 72,000 a second a node sends 75 MB/s. Beside a slow disk each of the other two leads half as much again, and sends the catch-up on top.
Commits then wait 50 to 100 ms in bursts, which come while the slow node takes entries. We read that as a full network, from the bytes that were sent and from links that held 10 to 30 MB. The tunnel's own limit was not measured.

**The collapses have one cause (CM1).** The burst makes a sound node look sick: it loses packets, or is late. It hands its partitions to the only other fit node, which must then send everything to two followers and the consumers, about 200 MB/s.
That node cannot, and the acknowledgments fall by half or more until leaders go back. No rule asked who would be left to lead. [One now does](needed-nodes.md), which narrows it.

## What was tried

- **Syncs 2 ms apart while frames are packed** cut the operations by 30%. Its one run was spoilt by a starved machine, and operations were not the limit, so it was not kept.
- **No flood at a hiccup** (a9d12d309, and removed by the commit that added this line). A commit that waits one tick makes every lagging voter urgent, and an urgent follower is sent entries with no pace. We guessed that this flood was the next stall.
  So a follower that was far behind stayed paced through a stall's first 250 ms, if the others could commit. In the simulator the longest wait fell from 213 ms to under 100. On the machines the bursts stayed, and both runs collapsed, where neither of the two beside them did.
  Two runs cannot say that it caused that, but they show no gain. It was [put back later](bugs/cm2-hiccup-floods-the-network.md).

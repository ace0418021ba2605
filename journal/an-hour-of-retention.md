# An hour with retention deleting

    bin/soak 60 --streams 300 --producers 1500 --rate 5000

Three default nodes first ran this before checkpoints held only changes. Other work kept the machine's load between 30 and 115. All 18 million messages were read back intact, once and in order.

| each node, least to most | minute 10 | 30 | 60 |
|---|---|---|---|
| live heap, MB | 22.1 to 22.5 | 25.1 to 27.9 | 26.8 to 30.1 |
| direct memory, MB | 82 to 84 | 82 to 86 | 82 to 86 |
| resident memory, MB | 617 to 620 | 617 to 631 | 616 to 625 |
| open files, most of them clients' sockets | 64 to 835 | 63 to 820 | 64 to 835 |
| the folder, MB | 549 to 559 | 568 to 575 | 531 to 564 |
| both checkpoints, MB | 1.4 to 1.5 | 1.7 to 2.1 | 1.5 to 1.8 |

**The heap crept, by 0.13 MB a minute.** Two histograms, 22 minutes apart, put nearly all of that in the metadata's recent deltas, which `MetadataCache` keeps for gossip. Grants to delete add eight a second.
Each counted as its few dozen bytes, but held its encoder's whole array, so the bound of 1 MB allowed about ten times that. Deltas are now kept at their own size, and count with their overhead.

**Whether p99 creeps is not shown.** The median minute's was 19 ms in the first twenty minutes, 23 in the second and 27 in the last, on a machine whose load rose meanwhile.
Seven minutes had 0.3 to 2.5 s, each of them one in which the script's full collections stopped the nodes. The run had 4,448 changes of leader.

In a shorter run with checkpoints of changes, their two files rose and fell between 1 and 11 MB on the node that was watched.

## The second hour

This was e09c38d2, with the nodes and the load on three cores. All 18 million messages were again read back intact, once and in order.

| each node, least to most | minute 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| live heap, MB | 23 to 27 | 25 to 31 | 26 to 27 | 25 to 28 | 26 to 30 | 25 to 28 |
| direct memory, MB | 88 to 92 | 88 to 92 | 88 to 94 | 88 to 94 | 88 to 94 | 88 to 94 |
| resident memory, MB | 640 to 647 | 639 to 644 | 635 to 652 | 638 to 644 | 639 to 645 | 634 to 645 |
| the median second's p99 in the last ten minutes, ms | 66 | 19 | 15 | 11 | 11 | 14 |
| the share of those cores that the host took meanwhile | 27% | 13% | 6% | 2% | 2% | 2% |

From minute to minute p99 followed the host, with a correlation of 0.91. The exception is the last four minutes, whose p99 was 27, 14, 23 and 72 ms. That was not traced, so the hour does not rule out a late rise.
Eight minutes with the script's full collections had 0.1 to 3.9 s. The run had 3,824 changes of leader.

**One node's heap still crept, from 23 MB to 28.** A dump at minute 44 showed thirteen links on a node with two peers. A partition remembers the path by which it last forwarded a publish, and that held the lost link, with up to half a megabyte of buffers.
So each lost link could stay for good, up to one for each partition. A path is now the link's number (`LostLinkTest`).
Under the same load, with a node frozen for a second in every ten, the nodes held 8, 9 and 12 links after fifteen freezes. With the change they held two each, after about nine.
That run shared its cores with a build: publishes waited up to 33 s, and a consumer fell behind the retention, so 11,017 messages were not checked.

## The third hour

This was 580293cf, with the nodes and the load on two cores, of which the host took under 1%. All 18 million messages were read back intact, once and in order.

| each node, least to most | minute 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| live heap, MiB | 20 to 22 | 22 to 23 | 22 to 23 | 22 to 23 | 21 to 23 | 20 to 23 |
| direct memory, MiB | 78 to 79 | 78 to 82 | 78 to 82 | 78 to 82 | 78 to 82 | 78 to 82 |
| resident memory, MiB | 625 to 627 | 631 to 633 | 626 to 633 | 625 to 630 | 629 to 633 | 625 to 632 |
| the median minute's p99 in the last ten minutes, ms | 12 | 12 | 9 | 10 | 10 | 10 |

**Nothing crept.** From minute 20 to 60 the heaps changed by -1.7, -0.6 and 0.0 MiB. The last four minutes' p99 was 8, 8, 11 and 16 ms, the last with one of the script's full collections.
The other minutes with those had 16 to 855 ms. The run had 1,950 changes of leader.

## What remains

**Elections still add up** (F19), by 2 to 6 bytes on each replica of a stream that keeps everything. [Its page](bugs/f19-starts-add-segments.md) says why Raft needs every old term at once.

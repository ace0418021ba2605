# How many moves at once

**The problem.** A dead node's 2,500 empty replicas took 384 s to rebuild (SC4). Each node had turns for eight moves, and the dead node was in every move. A move takes about 1.2 s even with nothing to copy, so a cluster of any size made 6.5 a second.

The limit never set the rate of bytes: [the pace](store-paced-by-publishes.md) does. It is there so that large copies end one after another, and so that bookkeeping does not crowd out publishes.

## Options

| option | verdict |
|---|---|
| only stop counting the dead node | The survivors are in every move too. By arithmetic, three copysets make 20 a second. Not built. |
| a window that grows with the moves that end, and knows no sizes | After many small partitions it would fill with hundreds of large ones, and none would end before the disk was full. Not built by itself. |
| ask each leader for its partition's size | It needs a new message. The balancer's survey already has each node's total and its 32 largest replicas. |
| charge a receiver the size by that survey, between 1 and 32 MB of 256 | Built, as `MoveBudget`. A replica that the survey does not name counts as the mean of such replicas. Where that mean is too high, the bytes take longer than the bookkeeping anyway. |

The three kinds of move and the three roles of a full node became one key, the *lane*.

## What each step gained

Nine nodes of 256 MB in three racks shared four cores, with the data in memory. Times are from the moment when the node was marked away, and include 3 s before the plan. These are single runs, and `Headroom` does not pace these starts.
The last column is `ManyFailuresTest`, where a third of 30 simulated nodes are lost, and the cores are 25 times slower than real ones.

| | seconds for 2,511 | p99 meanwhile, against 7 to 10 ms before | simulated p99; longest wait |
|---|---|---|---|
| 0.5.0's rule | 277 in 46 s, so about 400 | 9 ms | 61; 124 ms |
| the budget, and a sample that favours repairs | 11 | | |
| and at most 24 starts for a receiver in a round of 200 ms | 15 | | 205; 765 |
| and a receiver's starts begin at 2, and rise as it finishes moves | 20 | 27 ms | 141; 587 |
| and the same for the whole cluster, from 8 to 96 | not timed by itself | | 119; 413 |
| all that, with spares being made at the same time, on a machine with a load of 75 | 26 | 163 ms, against 21 before | |

**The price** is that the same work is done in less time. Publishes on starved cores feel it more, for seconds and not for minutes.

**Wrong guess.** I first read a p99 of 50 ms, and blamed the bursts of starts. It was as high with no rebuild: my script asked for the status every second. The figures above are from seconds without that.

**The sample.** A plan for over 4,096 partitions saw 1,024 of them, in equal parts for each copyset and for each move under way. On 120 nodes that would be about 25 of a dead node's partitions. It now sees up to 2,048 more that must leave a node.

## Not done

- `ManyFailuresTest` no longer bounds the moves at once, since that bound was the limit to be lifted. It bounds how many start together, which is weaker: 332 of its 480 partitions now move at once, and its p99 meanwhile is 125 ms against 61, with no limit on it.
- With an archive a move copies little, but is charged the replica's whole size. It then goes eight to a receiver.
- A dead node still has at most [twelve receivers](store-paced-by-publishes.md#a-rebuild-on-many-nodes), since its six surviving peers feed no more.

## A drain's estimate

It divided the bytes left by their rate so far, and said 19 seconds with half an hour to go, since small replicas take time and have no bytes. Each replica now counts as 1 MB more.
One drain of 2,511 empty replicas on processes took 31 s. It said 15 seconds with about three reports to come, and 6 with two, which are 5 to 6 s apart. A drain of 500 MB in 204 replicas said 10 seconds with 6 to go, and 2 with 1. That of a slow node with spares said 10 with 8 to go, and then 14 with 2.
Bytes then counted as copied while their replica had no vote. So a spare that was becoming whole did not count, and a replica that a spare had replaced did. They now count while a move is bringing their replica.

## Slower while publishes are late

In `ManyFailuresTest` the p99 is 4.3 ms before the rebuild. Second by second it follows the *rate* of moves: 18 ms at 8 a second, 35 at 35, and 110 to 240 at over 100. The slow cores are simply full (K23).

| | at once | seconds | p99; longest wait, ms |
|---|---|---|---|
| before | 301 | 11 | 141; 430 |
| a catch-up's slowest pace cut to a twenty-fifth | 306 | 11 | 138; 357 |
| a node's moves under way follow how many have lately ended, in seven settings (c13f1ce71, removed by 088a5d1b0) | 140 to 226 | 12 to 14 | 116 to 133; 328 to 628 |
| the fewest starts while `Headroom` calls publishes late | 301 | 11 | 141; 430 |
| **the fewest starts while publishes wait clearly longer than before the moves** | 62 | 21 | **80; 241** |

`Headroom` saw no background work, and so took the longer waits for the usual ones. The controller now remembers its own publishes' wait from before the moves. Every node applies every move, so it stands for all.
With this release's other changes the figures are 85 at once, 19 s, and 54; 113 ms. The test has its old bound of 96 at once again, and one of 100 ms on the p99 (E8).

**The price** is a rebuild that takes twice as long while it is felt. The floor is 40 moves a second, and ten for each receiver. A controller that leads no publishes slows nothing.

# More than one core, again: lanes that run freely

This design was replaced by [shards](shards.md).

**The problem.** [Lanes in rounds](lanes.md) (e307279) saturated near 120,000 publishes a second on three nodes, and a message cost twice the CPU that it
did on one thread. The profile had two causes. Nearly half of the loop's second was serial: epoll, peers' sockets, fetches. And every round woke
threads and then waited for the slowest. The goal is 350,000.

## The options

| design | verdict |
|---|---|
| I/O threads around one core thread | Not built. One thread spent about 9 µs of Java on each message that it led or followed, which caps a node near 110,000. |
| Lanes in rounds, with more of the work in rounds | Built in part, measured, and removed by 7ebdb7c. A barrier takes the worst of eight threads several times in each publish. |
| Shards that share nothing | Not built. Elections, moves, recovery, groups, budgets and status would all have had to become messages, and a light load would lose its batching across partitions. |
| **Lanes that run freely, and a pause for everything else** | Built in 7ebdb7c. |

The last keeps what was good in rounds: only hot paths know of threads, and all other code may touch anything. But the barrier is now paid for only when
there is serial work, so everything frequent had to leave serial code: client and peer sockets (an epoll set for each thread), the log's syncs,
forwarded calls, fetches from memory, leaders' ticks and even the counting of publishes. Lanes are not threads, so a light load still runs on one.

## Results

Single runs on a 32-core virtual machine, data in memory, with `--memory 2g`. [Another page](runs-with-shards.md) has repeated ones of later builds.

    bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate RATE -- --memory 2g

| | rate | p50, ms | p99, ms | messages a CPU-second |
|---|---|---|---|---|
| in rounds | 100,000 | | 28 to 34 | 11,000 |
| in rounds | 120,000 | | 1,800 | 12,700 |
| free, first version | 200,000 | 6.4, then it collapsed | | |
| after steps 1 and 2 below | 250,000 | 8.0 | 117; most seconds 20 to 33 | |
| after step 3 | 350,000 | 10.5 | 44 | 20,645 |
| the same build, twice more | 350,000 | 2,080 and, with ZGC, 3,980 | | |
| after step 4 | 300,000 | 7.3 | 21 | |
| one hot partition, default memory: in rounds | 150,000 | | 1,200 | |
| the same, free | 150,000 | 5.9 | 12.5 | |

## The bottlenecks, in the order found

1. **A leftover drain.** Each tick ran all the lanes' queued work on the loop's thread, so that credit would count what had arrived. Once lanes had any backlog
   that made the backlog serial, and the node never recovered. Credit is now counted from the bytes that lanes have finished with.
2. **Every way out of an overload was serial.** Followers short of credit and connections that waited for the budget were both handed to serial code, which
   is slowest just when there is most of it. They now wait in their lanes.
3. **1,500 pauses a second**, from the segment flusher's small steps and from a flag that stayed set and sent followers to serial code. Now about 400.
4. **Catch-up took over.** A follower that had lagged for 100 ms went to the paced, serial catch-up, and at this rate that took 45% of the time and did not end.
   A follower with a healthy disk now stays in its lane for as long as its entries are in memory. A flush also releases memory a quarter at a time: before, a slow
   one stopped all appends for a second.

[Later ones](peak-bottlenecks.md) have a page of their own.

## Wrong guesses, and what went wrong

- The two collapses at 350,000 looked like a regression. This machine hands free memory back to its host, and touching it again is far slower than the
  1.2 GB a second that the peak writes. They were still useful: they showed step 4.
- ZGC was to remove the collector's pauses of 4 to 15 ms. Its threads took two cores a node. That run had collapsed, so it proves little.
- The first real run died of a data race that the simulator cannot see: a shard read the log's queue of syncs to report the disk's health. Under rounds that
  had been serial state. State that moves from serial code into a lane breaks every reader in another lane, silently.
- Telling the log's files of a sync only when one had been filled seemed a free saving. That call also prepared spare files, and a status test noticed
  syncs of 6 s on a disk that takes 2.

# The time to hide a fault

**The problem.** Two disks that turned to 2 s a sync together were hidden after 18 to 29 s (LM1). A node with 10,000 replicas kept votes for over 15 s (LM2).

## The limit

A swap must commit on the old majority, so it needs **one fsync of a slow disk**, after the disk has been found slow at 1.2 s. That is 3.2 s.
The swap's end takes effect as it is appended, and needs no slow disk. On four nodes the controller has three replicas, so its own commit may be a second such fsync.

## Where the time went

Six nodes on 32 cores, 2,000 streams, 30,000 producers, 100,000 messages a second. The times are seconds after the fault, for the 333 partitions with both slow disks: when half, 90% and the last had got there.
They come from lines that a patched build printed. Each column is one run. The first had 10% of its time stolen, and the second about 3%.

| | before | after |
|---|---|---|
| the disks are found slow | 1.2 | 1.2 |
| the controller's order has arrived | 2.8; 3.4; 3.4 | 1.6; 1.6; 1.6 |
| a leader that took over from a slow node has committed | 4.1; 6.2; 6.2 | not waited for |
| the spare has joined | 4.4; 6.5; 6.6 | 1.7; 1.7; 1.8 |
| the swap has begun | 4.6; 6.7; 6.8 | 1.8; 1.9; 2.6 |
| the swap has ended | **12.4; 18.6; 18.7** | **4.1; 4.1; 5.1** |
| the longest wait, with the backlog | 18.2 | 5.0 |
| slow fsyncs in a row, for the last | 9 | 2.5, of which one began with the fault |

At 17,500 a second the longest wait was 5.0 s too (7% stolen). Afterwards the backlog of 50,000 messages was gone within a second.
The last are last because their swaps began after the sync at 2.0 s had, and so waited for the one at 3.0 s. Why they began late was not traced.

I had guessed that the swap queued behind publishes for credit. With `--memory 4g` it did not. **The slow disks' syncs took 6 and then 14 s.**
No checkpoint ends on such a disk, so the log ran out of files. It then made at most eight, with two fsyncs in a row, under the writer's lock. Each round left a longer backlog for the next.

## What changed

The last column is the simulator's time until the last long wait ends, with all the changes but that one: six nodes, 300 streams, 8,000 a second. With all it is 4.2 s.

| change | without it |
|---|---|
| A new leader may add a learner or begin a swap before its first commit. | 7.3 |
| A disk that has stalled beside quick ones, or a dead node, gets no patience for the partitions that have no quick majority. Those go first, up to 1,024 in one change, and a round begins again when a node turns bad. | 5.0, with the patience |
| While commits wait, each step is taken at the next tick and not the eighth, and the spare's entries are urgent. | 5.1, with the eighth |
| A slow leader keeps a partition whose swap waits, and the controller while that has no quick majority. | 4.2, since short memory had moved the leaders earlier. With 2,000 streams it was 6.2 against 4.0 with 1,000, which is no clean pair. On four nodes, 9.1 against under 7.5. |
| The two syncs of a stalled disk are half a sync apart. They had stayed in step. | 4.2. It gains 1 s for a swap that misses a sync. |
| A file and its name are synced together, and a disk that has stalled gets files for 8 s of its log on another thread. | 4.0 without the other thread: this load needs no new file by then, and waited 0.2 s for some. On real processes the longest sync went from 14.4 s to 2.4. |

The two changes to the log also let three nodes whose disks all take 300 ms save 72 MB in 15 simulated seconds, where they saved 49.

**The rule of safety.** Raft has a new leader commit before it changes the members, since an earlier leader's uncommitted change could have a majority that does not overlap with the new one.
But every majority during a swap is also one of the present voters. So until it ends, a swap is as safe as any other entry, and its end still waits for a commit in the leader's term.
The model now takes those steps too, knowing of any earlier commit. No promise breaks in the small scopes, which include a rollback in two terms (5,219,548 states), nor in four large ones with more than one term (up to 20,033,471).
The two largest, with a trim and with an absence, did not end in the time that they were given, and `bin/search-models` has yet to finish them. The simulator's `MEMBERSHIP_CHANGES_SINGLY` allows just these two kinds of change.

The other way was to keep every such partition on its slow leader until the swap had ended. That changes no rule, but does nothing for a leader that has died, or whose own disk lacks what the spare lacks. It was not built.

## Many replicas

The controller made at most 96 changes at each of four checks a second, which is 26 s for 10,000. Its checks now come closer together, so that a round takes 3.5 s. A slow node's hand-offs may take 5 s and not 12, since a leader cannot replace itself.

| 20,000 streams, 50,000 a second, about 4% stolen | half | 90% | last | in a run with a kill after 8 s |
|---|---|---|---|---|
| handed off | 2.2 | 2.5 | 2.7 | 2.4; 5.4; 6.1 |
| ordered | 4.6 | 6.1 | 6.5 | 5.4; 7.1; 7.5 |
| the swap has ended | 5.3 | 6.8 | **7.3** | 6.0; 7.7; **201 had not ended by the kill** |
| the worst second's p99 on those streams, ms | | | 68 | 155 |

So the aim of 8 s is met only just, and **the same work in less time costs the tail more.** The old pace's p99 at this size was not measured.
Of 85 CPU-seconds in six seconds, the shards took 50, of which ticks were 10. The compiler took 10, and the control loops 11, of which the gossip of rosters was the largest part.

That gossip was also most of what spares cost on slow processors. Each change of a roster went to every node over every link, 4 ms apart. Now they go 40 ms apart, and new leaders as before. The runs above were made before that. One afterwards, with 11% stolen, took 7.7 s and had a worst second of 142 ms.

| `ManyFailuresTest`'s slow disks, p99 in ms | seed 1 | seed 2 |
|---|---|---|
| before | 18.0 | 31.6 |
| with no patience for any of the nodes' partitions | 26.9 | |
| with none only for those that wait | 26.7 | |
| and in a shuffled order, which was dropped | 29.3 | 34.5 |
| with rosters 40 ms apart | 11.1 | 11.5, shuffled |

48 seeds of `bin/simulate --spares` passed, in which 197 spares voted. So did the outside workload with two disks, with 13.5 ms at p99 once they were hidden.

## What stands in the way

- **A slow node whose memory fills before the swap begins** grants no credit for it, which costs one more fsync: 7.3 s in the simulator, with memory for under a second of the load. That is over twice the limit.
  The cure would be to keep credit for the partitions that wait. It was not built.
- **A disk of 5 s** is hidden after 10 to 12.6 s, since the syncs that began with the fault must end first. A third sync would save up to one of them where syncs overlap, and cost one where they queue.
- **The flood beside a slow disk is not improved,** and its command was not found. Two guesses with the outside workload, at thirty times the rate, had the same tail before the fault as during it:

  | each burst | p99 before the fault, ms | on the slow disk's streams |
  |---|---|---|
  | 1 s | 6,374 | 6,715 |
  | 50 ms | 212 | 181 |

  The backlog drained as if the busiest stream's producer sent about 13,000 a second, which five requests of 16 KB in flight would explain. That was not checked.

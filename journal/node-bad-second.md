# One bad second

At 722b7ed, three of five long runs of the referee failed on one second each, with a p99 of 51, 42 and 29 ms where 7 to 12
is normal. They were seconds 36 and 38 of a slow disk and 153 of a frozen one. A failover run had 69 ms at second 41. None was a hand-off.
[The performance page](earlier-runs.md#a-slow-disk) has those runs.

**Those four seconds are not explained.** Their machine was gone, and nothing like them came back on three fresh ones.
The search found two ways in which a virtual machine's host makes bad seconds. Keelson made one of them worse, and now does so much less.

## How we looked

The load is the referee's: 6 nodes and 17,500 messages a second, each node on ext4 over a loop device in memory.
In `slow-disk`, one node's fsync takes 2 s from second 10 to 40 of 60. Times are in milliseconds.

Beside it ran a C program that shared nothing with the nodes. It timed its own sleeps and first touches of memory. Every 3 ms it read
`/proc/PID/task/TID/schedstat` for each loop and log thread, and took the kernel's stack of any that stood still.
Every JVM, the referee's too, logged its safepoints, and some runs had `perf record -a -g`.

## It did not come back

Every `slow-disk` run here read all nodes' metrics and the cluster's status each second, as the failed ones had. All passed.
The frozen disk was not run again.

| machine, commit | run | p99 before | affected | worst second | longest wait |
|---|---|---|---|---|---|
| first, 1fa3482 | `slow-disk` | 7.4; 7.2; 7.1; 7.2; 7.2 | 7.8; 8.1; 8.4; 8.6; 8.8 | 10.4; 9.0; 10.3; 9.9; 11.4 | 18.3; 17.6; 19.3; 18.4; 19.8 |
| | no fault, 160 s | 7.0 | | 9.2 | 17.6 |
| second, 1fa3482 | `slow-disk` for 250 s; for 60 s | 7.9; 7.5 | 9.7; 9.0 | 12.9; 10.1 | 19.1; 17.0 |
| | failover | 7.3 | 8.7 | 43 and 442 in the faults' own, else 11 | 605 |
| third, 3811a17 | `slow-disk`, syncing as before | 7.5; 7.5; 7.0 | 8.1; 9.0; 8.0 | 9.6; 11.2; 9.4 | 18.0; 19.2; 16.6 |
| | in pieces of 256 KB (see below) | 7.4; 7.3; 7.1 | 9.4; 9.0; 8.5 | 11.5; 10.6; 10.2 | 19.2; 17.2; 16.7 |
| | in pieces of 128 KB | 7.1 | 8.7 | 9.8 | 17.4 |
| | a whole sync for each 256 KB | 7.4; 7.5; 7.2 | 9.0; 9.0; 8.0 | 11.0; 10.2; 10.2 | 19.2; 16.1; 20.9 |

The worst second of each 60 s run was the hand-off's or the next. On the second machine the C program did not compile, so there are only the referee's figures.

## One host stumbles every two minutes

On the development machine, otherwise idle, a run of 300 s had two bad seconds, of 31 and 35 ms, long after its fault.
The rest were 6 to 13. The two were exactly 120 s apart, and the phase belonged to the machine, not to the run.

- A sleeper of real-time priority on each core woke 8 to 17 ms late at those instants, and at one in the warm-up. It did at no other time in six minutes.
- The next one was predicted, and caught with no fault and no polling: 34 ms, among 49 seconds of 6 or 7.
- In it `perf` saw two bursts of 35 to 40 ms, in which about 23 cores were busy instead of 8, for all processes alike. The extra samples
  lay just after instructions that leave for the hypervisor. No new task ran, and no steal was counted.
- With no Java and no disk, a C program that passes 10,000 messages a second through ten pipes had a p99 of 0.6 or 0.7 in 19 seconds,
  and 6.6 in the predicted one.

That is the shape of the failures, and no program in the guest can avoid it. But none of the three fresh machines did it, and the failed runs'
times of day were not kept. Their two frozen runs, of 160 s each, had one bad second between them, where a strict period would give two or more.

## Memory that the host has yet to supply

The disks are in memory, so a segment that grows takes new pages, and a guest's first touch of a page is slow. The referee touches half
of memory beforehand for that reason. **This experiment left that out**, on a fourth machine. Before each of the last six runs it also
put 7 GB more in `/dev/shm`, so that each had to take some untouched pages. All had `seed=7`, and ran at 3811a17 in this order.

| pages | segments synced | affected p99 | its p99.9 | catching up | worst second | longest wait | stalls† | messages a CPU-second |
|---|---|---|---|---|---|---|---|---|
| all new | as before | 17.7 | 29.1 | 13.2 | **22.1** | 45.1 | 268 | 5,091 |
| all used before | as before | 8.3 | 10.9 | 7.4 | 10.4 | 16.5 | 1 | 5,947 |
| some new | as before | 16.3 | 27.0 | 11.8 | 19.1 | 37.8 | 157 | 5,170 |
| | in pieces | 11.3 | 15.7 | 10.2 | 16.2 | 42.1 | 13 | 4,769 |
| | as before | 17.1 | 28.3 | 13.2 | **22.3** | 41.8 | 180 | 4,895 |
| | in pieces | 10.4 | 15.4 | 9.7 | 16.4 | 36.1 | 8 | 5,139 |
| | as before | 15.8 | 24.2 | 12.6 | 19.8 | 34.4 | 132 | 4,987 |
| | in pieces | 10.7 | 15.3 | 9.7 | 14.7 | 32.4 | 12 | 5,210 |

† Times that a loop, or a log thread on a healthy disk, stood still for over 12 ms.

In the longest stall of the worst second of each of the four poor old runs, both of a healthy node's log threads were in `fdatasync`, waiting in `folio_wait_writeback`,
while the loop device's worker copied into new pages. The log's own files are reused and need none: its write was queued
behind a segment's, of megabytes. A stream with three good disks hides that. One that already has a slow disk waits for it.

This part was Keelson's to mend, since a real device has a queue too. From 3811a17 a segment goes to the device in pieces of 256 KB before it is synced.
Where pages are slow, that takes a third off the affected p99. Where they are not, the first table shows no gain, and perhaps half a millisecond lost.
That table cannot settle it: its seeds differed, and affected p99 rose with the share of messages affected, which was 18 to 35%.

Like the failed runs, these had long waits of 30 ms and more while the cores hardly waited for the host, and the old code's load was sent on time.
Unlike them, they had many poor seconds and none over 23. A short stretch of very slow pages would fit, but was not seen.

## Wrong guesses

- **A timer of Keelson's, or the kernel's writeback.** Three of the four came 66 to 71 s after the load began, which suggested the
  checkpoint's minute or two rounds of the kernel's 30 s. All 19 runs of the first table went through those seconds, and none had one over 12 ms there.
- **Reading the metrics.** Seventeen of those runs did, and the frozen run that failed did not.
- **A collector.** The longest pause seen in any second that was examined was 11 ms, and the development machine's bad seconds had none over 10.

# What a turn costs: light load, busy threads, and a connection for each shard

**The problem.** With [shards](shards.md), light load cost a tenth more CPU than with one thread (0f687c9), and its p99 was 0.3 ms longer.
One hot partition had a p99 of 74 ms from 3,000 connections, and stock clients at 60,000 a second missed 20 ms through a slow disk.

The machine and "light load" are as on that page. Semicolons separate runs. [Another page](runs-with-shards.md) has the results.

## How it was measured

Two runs of the same code, a minute apart, differ by up to a tenth, and most changes here are worth 1 or 2%. So to choose between variants we ran two
*side by side*, each in a network namespace of its own. Those figures are marked *paired*, and compare only within their pair. Three at once
filled the machine while the compiler warmed up, and so did two on a slower host. Those runs were thrown away. Results are from runs that alternate.

## Light load is a trade between turns and waiting

A node at light load sleeps most of the time, and wakes to cold caches. A turn costs about 90 µs whatever it finds. A publish waits for three things
that only more CPU shortens: the leader's next turn, a follower's next sync, and the leader's turn after that.

| turns at least this far apart, one run each | p50 | p99 | the shards' cores |
|---|---|---|---|
| 500 µs | 5.4 | 8.2 | 2.62 |
| 800 µs | 5.8 | 8.7 | 2.32 |
| only as a sync ends | 7.5 | 12.6 | 2.13 |

So a millisecond of p99 is worth about half a core, and any other wait that is removed can be sold for CPU. We found two.

- **A sync started just before the turn that would have filled it.** The disk thread went from one sync to the next, and the end of a sync also wakes the shards.
  What they then read had just missed that sync. Now the turn starts the sync (`Wal`). That is where the 0.3 ms had gone: one thread had done this by accident.
  It costs a sleep and a wake-up of the disk thread for each sync, which is about what the time saved is worth.
- **Answers to clients went before the frames for peers.** Each is a system call of 14 µs, and a publish is behind them on three of its hops. Now they go last.

## Eight shards on one thread now share its I/O

| before | now |
|---|---|
| two epoll sets for each shard, and a `ppoll` over all 16 in each turn | two for each thread, and a `ppoll` only when a turn found nothing. A shard that changes threads registers its sockets again. |
| a frame for each shard and peer, joined by `writev` | one frame for each thread and peer |
| the shard that reads a link copied messages into the others' mailboxes | it calls a shard on its own thread directly, unless that would overtake a message |
| the control loop's timers each had a phase of their own: 300 wake-ups a second | they share the tick's: 170 |

| paired with 0f687c9, in the order made | its p99; ours | messages a CPU-second: its; ours |
|---|---|---|
| syncs start as turns end, answers last | 8.1; 8.0 | 5,158; 4,501 |
| and shared I/O | 8.4; 8.4 | 4,722; 4,129 |
| and turns 570 µs apart, consumers answered every 3 ms | 7.8; 7.7 and 9.1; 8.9 | 5,474; 5,088 and 5,155; 4,878 |

The second row shows no gain from shared I/O, where we had reckoned on 6%. The compiler took twice as much in that run, and nodes may have been on two threads.
It is kept because it is less code. **The third row has a price:** a live consumer gets a message about 1 ms later than it did.

## The compiler

`bin/keelson` [forbids the compiler's traps](node-first-hand-off.md), so that a first hand-off discards no code. It turns out that this also switches off the
intrinsic behind every lambda that captures: making one takes 40 ns in a loop instead of 8, and is a call into the runtime. That was 1.6% of all CPU, so the
hottest places now use classes. Less inlining (paired: 4,607 against 4,659) shortens the compiler's work, which still took 0.12 cores after a minute, against 0.06.
Allowing traps and hiding the branch counts instead gained nothing in one spoilt pair, and was not pursued. Huge pages for `malloc` showed nothing.

Last, code that runs only at each tick is now compiled sooner, so that the compiler is done sooner. No figure above includes that.

## The result at light load: close, and still behind

| alternating | 0f687c9 | before the last two changes | 0f687c9 | b618840 |
|---|---|---|---|---|
| p99, ms | 7.1; 7.1; 7.0 | 7.1; 7.4; 8.8 | 6.9; 7.2; 7.1 | 7.2; 7.0; 9.6 |
| messages a CPU-second | 5,779; 5,678; 5,565 | 5,351; 5,174; 5,196 | 5,726; 5,628; 5,739 | 5,469; 5,596; 5,337 |
| p99 to a consumer, ms | 8.6; 8.8; 8.5 | 10.0; 10.4; 11.8 | 8.5; 8.6; 8.6 | 10.0; 10.0; 12.4 |
| stolen %, mean | 0.1; 0.1; 0.1 | 0.1; 0.5; 0.2 | 0.5; 0; 0 | 0.1; 0; 0.9 |

The two changes are the sooner compiling, and leaving stolen time out of a thread's load. The gap in CPU is 4%, from 11%. Both runs with a long p99 had bursts of stolen time,
but so had a run of 0f687c9 whose p99 was 6.9, so this build may be the more sensitive. The most promising step left is to allow traps again, which one spoilt comparison
put at 6%, and to keep hand-offs from springing them with profiles from a training run that includes hand-offs.

## A connection to each peer for every shard, or a shared one

3513358 has both, and 865c3e1 removes the loser. One run each.

| | shared | for every shard |
|---|---|---|
| light load: p99; messages a CPU-second | 7.3; 4,682 | 7.5; 4,540 |
| 250,000 a second through a slow disk: p50; p99; a CPU-second | 8.0; 22.5; 15,288 | 7.3; 20.6; 15,133 |
| 60,000 a second from stock clients: p99 on the slow disk's partitions; a CPU-second | 23.4; 10,212 | 12.1; 9,308 |

The last row looked decisive, but its extra CPU suggested that those nodes had merely gone on to four threads. With the shared connection and an earlier split, it was 11.0.
What is left is 0.7 ms of the p50 and 1.9 of the p99 at the peak, against 3% at light load, nine connections to each peer instead of two, and a stall to watch for on each. On a network where packets are dear it
would lose by more. **The shared connection stays.** Its price is that a stall of the thread that reads a link delays that link.

## Fixed threads, or a number that follows the load

[The first comparison](shards.md#fixed-threads-or-a-number-that-follows-the-load) showed that four threads cost a quarter more CPU than were needed, and too few cost 3 ms.
At 250,000 a second, a limit of four threads gave 19,861 messages a CPU-second and a p99 of 68, and eight gave 14,936 and 21.5. No fixed number suits both, so the number
follows the load. Beyond the first thread it now splits at 55% and not 75%.

The rule for merging had assumed that half the threads would each be twice as busy. Turns cost the same on every thread, so it is less, and the rule now takes 1.7. On a slow host, nodes
that had split while the compiler warmed up never merged again, and cost half as much more. A merge is now tried sooner, and a failed trial doubles the wait for the next.
Time in which a thread could not run no longer counts as load.

## Sockets even out the threads

A shard's partitions are fixed, but sockets are nearly half of a busy thread's work, and can be served anywhere. The hot partition's shard had been *attracting* connections.
`ShardSeats` takes seats from a shard whose thread is clearly the busier. One partition at 150,000 a second from 3,000 connections: p99 28.5 without, 8.9 with.
With 2,000 partitions at 250,000 a second the machine itself is full, and no gain showed (28.5 without; 49 with, while the load generator was twice as late).

**Not understood:** stock clients that each write to 300 partitions had a p99 of 53; 114; 76 before any fault, where single runs of 088dcdc had 24 and 65 through one.
Nobody has yet looked whether the clients or the nodes are behind.

## Two faults that the new timing brought out

- When all disks recovered together, the last to end its slow write was called slow. The test had passed only while their syncs were in step.
- A leader whose own disk was slow stepped down although its followers had been sent everything, so that no other leader could have been quicker.

## Reckoned, and not built

Sending to the second follower only with the next acknowledgment, or a third sync at once, would buy CPU and time at the same rate as the spacing of turns.
Holding a frame until just before the peer's next sync would save 2%.

## The spacing that was chosen

A node uses the fewest threads that keep up. `ThreadPlan` packs the shards by their measured load, and a thread that has been behind for a few milliseconds gets help at once, unless it was waiting for a core.
Shards move between threads, so keep no state in a thread-local. A Kafka producer's connection follows its partition, but leaves a shard that nearly fills a thread by itself (`ShardSeats`).

A thread works in *turns*: its shards' messages, peers and consumers, and then publishers. Then it starts a sync, sends each peer one frame, and last answers
clients. An idle thread begins a turn as soon as anything comes. Turns start at least 0.2 ms apart, rising to 1 ms on a node that needs a whole core. A thread that is behind reads publishers only every 5 ms, so an overload waits in the clients.

A consumer's responses are at least 1.5 ms apart, rising to 10 ms on a busy node (`ResponsePace`). After a response from the disk, the node reads ahead while the consumer works.

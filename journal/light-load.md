# What light load costs, and what that buys

**The problem.** At [light load](fewest-threads.md) a CPU-second carried 4,100 to 4,300 messages, where 0.3.0 carries 4,900 to 5,300. The p99 was 6.0 ms against its 7.3.
The aims were 5,500, a p99 of 5.5, and 7 to a consumer. **The guess was that some waste had crept in. It had not:** the CPU is what the shorter wait costs, and the aim for CPU is missed.

## Where the CPU goes

Both builds ran at once, on 16 cores each of a quiet machine, from 35 to 60 s after their start. That makes both dearer than they are alone.

| µs a message; sleeps a second on one node | 0.3.0 | with turns 0.2 ms apart |
|---|---|---|
| the shards | 142; 1,330 | 187; 2,590 |
| the log | 39; 2,600 | 51; 3,430 |
| the compilers | 5 | 13 |
| the control loop | 6 | 10 |
| segments and checkpoints | 9 | 10 |
| the collector | under 1 | under 1 |

Of the shards' time, 55% is in the kernel: frames to peers 17, answers 12, reads 9, sleeps 8 and epoll 5. A node takes 2,900 messages a second and sends 7,600 frames, so hardly any two messages share a packet.

## Each wait by itself

Six nodes went through 19 settings in one run, a second at a time, four times over. So each row has about 60,000 messages, the same host and the same compiled code.
Times are in ms. Differences of 0.1 in a p99 are noise, and a whole run's p99 is about 0.3 higher. The first row has turns 0.2 ms apart, three relayed syncs at a time, and fetches 1.5 ms apart.

| | p50 | p99 | to a consumer | shards and log, µs | turns a second | syncs a second |
|---|---|---|---|---|---|---|
| as it was | 4.07 | 5.73 | 7.11 | 206 | 3,620 | 1,060 |
| turns 0.1 ms apart | 3.86 | 5.35 | 6.67 | 225 | 5,090 | 1,070 |
| 0.35 | 4.35 | 6.19 | 7.65 | 187 | 2,570 | 1,020 |
| 0.5 | 4.59 | 6.66 | 8.36 | 175 | 2,020 | 980 |
| two syncs at a time | 4.22 | 5.95 | 7.33 | 192 | 3,470 | 790 |
| two, and turns 0.1 ms apart | 4.06 | 5.74 | 6.99 | 210 | 4,930 | 780 |
| two, and turns not spaced | 3.90 | 5.47 | 6.68 | 210 | 7,670 | 790 |
| four syncs | 3.94 | 5.68 | 7.03 | 219 | 3,640 | 1,380 |
| syncs not relayed | 4.02 | 5.65 | 7.06 | 213 | 3,530 | 990 |
| a sync's end does not end the gathering | 4.16 | 5.95 | 7.38 | 198 | 3,250 | 1,060 |
| fetches 2.2 ms apart | 4.06 | 5.74 | 7.72 | 198 | 3,540 | 1,040 |
| 3 | 4.05 | 5.76 | 8.31 | 193 | 3,540 | 1,020 |
| a fetch asks one follower for an echo, not both | 4.10 | 5.95 | 7.31 | 206 | 3,510 | 1,060 |

A millisecond of p99 costs 30 to 80 µs a message, whichever way it is bought. The one exception is spacing of 0.1 ms, which saves nothing against none, because a sleep on a timer costs as much as the turns that it spares.
[Relayed syncs](flat-path.md) were not to blame. They save 7 µs, and stay.

## The choice

Both designs are committed. Their figures here are reckoned from the table; [the guide](../docs/performance.md) has the measured ones.

| | a CPU-second | p99 | to a consumer |
|---|---|---|---|
| "Favour CPU at light load": turns 0.3 ms apart, two syncs, fetches 2.2 ms apart | about 4,900 | 6.5 | 8.5 |
| **"Do not space the turns of a lightly loaded node"** | about 3,900 | 5.5 | 6.9 |

At light load latency wins: the node is under one core either way. Spacing still begins at 0.6 of a core, and from 0.68 on it is just as it was.

## Beside the bare model

Just after each of three runs of c86bc614, [the C model](publish-path.md#the-floor) took the same rate on six nodes for 5 s, with its own clients and a sleep of 2 ms before each sync.

| | p99, ms | µs a message |
|---|---|---|
| Keelson; the host was short of CPU in the last two | 5.3; 12.8; 9.4 | 255; 269; 268 |
| the model, sending at once with eight syncs | 2.9; 3.6; 3.1 | 186; 192; 196 |
| the model, gathering for 0.57 ms with two syncs, once | 4.5 | 66 |

0.3.0's runs between these missed the shortage, so whether unspaced turns suffer more from it is not known.
At 60,000 a second with a fan-out of 30, the one quiet run since has a p99 of 24.8 ms, where [the one before](runs-with-shards.md) had 13.5. That has not been traced.

## What failed

The optimizing compiler is still at work a minute after the start, on code that runs at each tick.

| | result |
|---|---|
| 0.3.0's lower thresholds for that compiler | The compilers and the control loop fell by 10 µs, but the shards rose by 10, in one run beside a busier neighbour. Not kept. |
| thresholds six times as high | on a busy machine, the compiler took 23 µs against 22 |
| traps allowed, but no profile of branches to bet on | on a busy machine, no less time in the shards |

# The check of 0.6.0

The last change to the main code is 5a9aa15c9, six lines in MQTT. Several checks ran on c4d305972, just before it. All but the benchmarks and the fleet shared one machine of 32 cores, at a load of 100 to 200, so they say little about time. Models made all of them.

| check | result |
|---|---|
| [the recorder](record-of-0.6.0.md), against [the promises](promises.md) | No loss, but **none of its last four runs passed.** It found two false takeovers in MQTT, which are fixed, and **two wrong orders (GO1, RO1) and a false alarm (RS1), which are open.** |
| `bin/chaos --minutes 60 --light`, with five nodes and every workload, on c4d305972 | No loss, but **it failed,** [with seven breaches](#the-hour-of-chaos). |
| six fuzzers, 7 minutes each | nothing, in 114,983 inputs |
| new seeds, over sixteen kinds of run | **About 1,400 had passed after the last change when this was written, where 10,000 were wanted.** The machine had no more time. There were 4,140 on the builds of the two hours before it, and [one failed](bugs/nb1-a-leader-that-takes-nothing.md). |
| [the scripts of earlier bugs](release-0.6.0-scripts.md) | No loss. Two bugs had come back. One is fixed, and **W7 is so in part.** |
| [an outside checker's loads](release-0.6.0-runs.md#the-outside-checker) | All 13 passed on the last builds. Earlier runs on starved hosts broke limits on time. None had wrong data. |
| the archive, and a build from a git URL | Each ran the README's commands, `demo` and a checked load outside the checkout, at ff30b2a45. Nothing was lost. One `demo` on starved cores had 8 producers' errors, which were not traced. |
| [120 machines](fleet-of-0.6.0.md) | Nothing was lost. **The p99 was 90 ms.** |

## The hour of chaos

Seed 809674 had 350 faults. It checked 996,744 saved publishes, 310,000 of MQTT's, 16,809 committed transactions, 335,000 deliveries of jobs and 98,000 reads by key. The workloads `messages` and `queues` kept every promise.

| breach | times | what is known |
|---|---|---|
| A will was published after a DISCONNECT (WD1). | 3 of 543, with no fault | Each time the client connected to another node within 8 ms. The takeover probably reaches the session's keeper before the DISCONNECT does. Open, with no test. |
| An HTTP page's `endOffset` was 5,621, after one of 5,622 (EO1). | 1 | The stream has transactions. The call took 1.3 s, beside a stopping node, a lossy one and two bad disks. **Not traced.** Open, with no test. |
| A device was told of a takeover. | 1 | Its earlier CONNECT had waited 2 s at a node that had just started, and had been given up. That is the pattern of the bug that 5a9aa15c9 fixes, which this build lacked. |
| A key's latest message was called uncertain, where the checker expected certain. | 2 of 22,006 | Both were during faults, and the messages were right. That errs on the safe side. Why is not traced. |

## The aims that 0.6.0 misses

| | aim | figure | why |
|---|---|---|---|
| plain use | no wrong answer | The README lists those that are left. | [Most have an argument](limits-checked.md). GO1, RO1, W7, WD1, EO1, DF1 and DF2 were found last, and no full fix has been tried. |
| lines that the removals take out | 3,000 | about 850 | [cost](what-refusing-cost.md#lines-of-main-java) |
| a slow disk among starved machines | 1.15 times the p99 | 1.14 to 1.23 on one machine, and 1.38 on 12 and on 120 | [starved machines](starved-machines.md#why-it-misses), [the fleet](fleet-of-0.6.0.md#what-stands-in-the-way) |
| the worst second while spares come | 20 ms | 21 to 27 with 2,500 replicas, and up to 102 in the second of a kill | [the runs](release-0.6.0-runs.md#the-outside-checker), [hand-offs](hand-offs-paced.md#figures) |
| a hand-off of 833 leaders | 20 ms | a p99 of 114, 31 and 60 | [hand-offs](hand-offs-paced.md#figures) |
| p99 on 120 machines | 20 ms | 90, where the limit is 70 | [the fleet](fleet-of-0.6.0.md#what-stands-in-the-way) |
| its leaders that move with no fault | 100 | about 950, and 1,671 with the first departures | the same |
| the worst second of an overload | 80% of the best | 91%, but 72 to 78% of a burst's first second | [shares of a volume](store-shares-of-a-volume.md#the-first-second) |
| publishes beside a catch-up | 20 ms | 24 on a quiet host; 27 and 31 | [shares of a volume](store-shares-of-a-volume.md) |
| a start after a crash; with 500 ms fsyncs | 10 s; 20 s | 18.8 s on a real volume; 22 to 24 s in the model | [the start](store-start-after-a-crash.md#not-built) |
| the rate under 20 ms on capped volumes | 1.5 times | once in the model; no run on real machines met 20 ms | [capped machines](capped-machines.md), [again](needed-nodes.md#on-capped-machines) |
| a replay; a rebuild | 3 times | 2.3 times; no gain | [packing](store-packing.md#on-real-nodes) |
| the table for sizing | TLS and MQTT too | not measured on capped machines | The generator has them only for local nodes. |
| the peak, large batches, transactions, MQTT and HTTP | seven aims | all missed | [the runs](release-0.6.0-runs.md#the-aims) |
| a message's CPU at a light load | as in 0.5.0 | about 4% more | [the runs](release-0.6.0-runs.md#the-outside-checker) |
| a key's latest message | 20 ms | 12 to 13, after a first read of 4 s | [the runs](release-0.6.0-runs.md#reads-by-key) |
| a key's day, among ten times the events | ten times as long | 9 times at first, and 13 to 31 times at p99 | the same |
| a list of a million sessions | paged and searched | not tried at that size | |

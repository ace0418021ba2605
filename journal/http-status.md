# Seeing the cluster without disturbing it

All timings here were taken on a 32-core machine that other builds were using (load average 10 to 55),
so they are rough.

## Gathering

A console needs figures from every node each second, and a node has few links. Calling each node would
open 1,000 links, with their heartbeats. Putting the figures in the gossip would cost all the time,
though nobody looks. Both were only reasoned about. The survey is an echo along the gossip's links, and
runs only when asked. It first went along every open link, which would have kept idle links from closing.

In the simulator (`mvn test -Dtest='SurveyTest#every*' -Dnodes=1000`) one survey heard all 1,000 nodes
in 3 ms of simulated time, from a node that had 6 links before and after. The answer is 342 KB of JSON.
It has not been run on more than six real nodes.

Answers were at first reused for 0.9 s. The sixth audit showed what that costs: the status still said "healthy" just after a node had been
stopped, so a script that replaced disks one by one did not wait, and lost the majority. A request now takes only a survey that began after it
did, and one question is put four times a second at most (a0ef9a7).

Consumer lag has the same problem, since a coordinator knows one half and many leaders the other. Each
exports its half, and a recording rule subtracts.

## What a scrape costs the loop

The loop copies figures, and other threads render them. This is the loop thread's CPU time in the 12 ms
after a request, as the median of 30 requests at four a second, on an idle node:

| replicas on the node | code | no request | `/healthz` | `/metrics` |
|---|---|---|---|---|
| 150 | just started | 0.20 ms | 1.25 ms | 1.84 ms |
| 2,000 | just started | 0.58 ms | 1.63 ms | 2.65 ms |
| 2,000 | after some thousands of requests | 0.14 ms | 0.44 ms | 1.34 ms |

The aim was far below a millisecond, and that is missed. The scrape's own part is 0.6 to 1.0 ms; as much
again is the cost of any request while its code has seldom run.

It is a thousandth or two of the loop's time, too little to reach a p99. `keelson bench` put 3,000
messages a second into 150 streams on three nodes for 80 s. In alternate spells of 5 s, every node was
scraped and the console's requests were made, each second:

| | seconds counted | median p50 | median p99 | worst p99 |
|---|---|---|---|---|
| watched | 24 | 4.3 ms | 7.9 ms | 10.5 ms |
| not watched | 24 | 4.5 ms | 7.5 ms | 28.5 ms |

The referee's `slow-disk` was run once (6f5c6e5) with the console open in Chromium and all six nodes scraped
each second. It passed: p99 6.3 ms before the fault, 7.6 ms on the affected streams, 11.4 ms in the worst second.

## Figures that misled

- The console first showed a disk with 2 s fsyncs as "4.6 s a sync". It had the figure that nodes
  compare, which is how long a write waits, and that includes the sync before. It now shows the time of
  one of the log's batches. Under the referee's heavier load that still read 10 s and more, probably because a
  backlog spans several files, each with its own fsync.
- One 409 put a node's p99 at 244 ms, because a leader holds a gap for 200 ms in case it is filled.
  Gaps are now left out of the latency.

## Healthy, with a stream stuck

The verdict once judged slow disks by their number alone. The [audit](audit.md) stalled two of one stream's three in a cluster of
five, and was told "healthy" while nothing was saved. Now each leader counts its streams that have no majority without a
slow disk, and those that have come no nearer to a commit for 5 s, which is when it stops taking publishes for them.
The asking node could have worked out the first from the placements, but that would give no metric, and would miss a stream
that is stuck for another reason; it was only reasoned about. The same five real nodes now say "unavailable", and name both disks.
A stream with two stalled disks and nothing to save is only "degraded".

## The picture

The first `docs/console.png`, [since replaced](console.md#the-picture), was the second of two runs. The first had its data on the machine's shared disk, and
showed one second at about 45 ms, 19 s after the hand-off; its cause was not found. The second had its data in memory.

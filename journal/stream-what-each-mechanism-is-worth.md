# What each mechanism is worth

Five mechanisms keep a slow disk from showing. Each was removed in turn from d2b6e54, and the referee run on
an idle 32-core machine: 6 nodes, 300 streams, 17,500 messages a second from stock Java clients. Each row
is **one run**, except the first, so small differences mean nothing. Times are in ms. No run lost, duplicated
or reordered a message.

| removed | the change |
|---|---|
| commit without the leader | `raft.Leader.durableOnMajority` returns at most `log.durableIndex()` |
| hand-off | `stream.Succession.tick` returns at once, so a leader neither gives way nor abdicates |
| forwarding | `kafka.ProduceApi.shouldGoElsewhere` acts as if `redirecting` were always set |
| the leader hint | `kafka.ProduceApi.hintAtLeader` returns at once |
| credit | `peer.Links.creditShareBytes` returns `1L << 40` |
| paced catch-up | `stream.Pace.allows` returns true |

## A slow disk

`slow-disk warmup=22 seconds=8 "faults=3 slow 2 2000"`: five seconds of 2 s fsyncs, enough for the hand-off.
The first row is three runs of the commit before, which has the same server.

| removed | p99, affected | p99.9, affected | worst second | longest wait |
|---|---|---|---|---|
| nothing | 12.2; 10.8; 11.5 | 18.1; 15.7; 18.4 | 14.7; 13.0; 14.9 | 29.9; 23.0; 27.1 |
| commit without the leader | 1,328 | 1,510 | 1,432 | 1,594 |
| that, and hand-off | 5,800 | 6,002 | 5,922 | 6,030 |
| forwarding | 11.5 | 28.7 | 18.4 | 44.5 |
| forwarding, and the hint | 12.1 | 30.9 | 17.3 | 62.6 |

**Commit without the leader** covers the time until the hand-off. Without it, two seconds were bad, and then
all was well. Without hand-off as well, every second of the fault was bad, and the waits ended only because
the run did.

**Forwarding** is worth the least: it about halves the longest wait, and both runs without it still met every
limit. I expected the client's 100 ms back-off to show once the hint was gone, and no wait was that long.
Presumably the Java client fetches metadata at once, and skips the back-off on seeing a newer leader. Other
clients were not tried. Note that the change only turns away a publish that arrives once the new leader is known:
one that was already waiting during the transfer is still forwarded. So these rows understate it.

## A frozen disk

`frozen-disk warmup=15 seconds=47 "faults=2 freeze 1; 37 heal 1"`: 35 s frozen, against the full workload's 120.

![p99 of each second with each mechanism removed](mechanisms.svg)

| removed | p99, affected | p99, catching up | worst second | longest wait | peak resident, MB |
|---|---|---|---|---|---|
| nothing | 10.3 | 10.7 | 19.2 | 34.1 | 584 |
| hand-off | 16,886 | 3,777 | 17,415 | 17,468 | 700 |
| credit | 2,216 | 108 | 3,524 | 3,709 | 584, and the node exited |
| paced catch-up | 9.5 | 12.9 | 51.0 | 93.2 | 594 |

**Hand-off** is not needed for the first 18 s, in which p99 was lower than with it: the followers commit, and
the leader keeps its own copy in memory. Then its streams stop until after the disk is back, as they must once
that memory is full. So commit without the leader buys the time, and hand-off has to use it.

**Credit** keeps the frozen node alive. Without it the node exited by itself, and clients waited for seconds,
starting 31 s into the freeze. Its log was not kept; running out of heap is the likely cause.

**Pacing** shows in one second, the first after the disk came back: 51 ms, against 13 with it. These disks are
in memory, where a flood is soon over. For real ones see [the fleet's catch-up](fleet-catch-up.md).

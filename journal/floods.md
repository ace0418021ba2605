# One client's flood, and everyone else's latency

The aim: a client that asks for all it can get leaves the others' p99 under 20 ms, with no quota set, and loses nothing when it is alone.
It is met for small requests, at the margin for 8 MB messages, and **not for a flood that saturates a real disk**.

    bin/keelson bench --local 3 --under /dev/shm --streams 100 --producers 500 --rate 10000 --warmup 9 --seconds 50 \
        --floods metadata:4,large,large:4,http-large:4,batches

Three nodes with default memory on one machine of 32 cores, in memory with 2 ms added to each fsync. Without a flood the p99 is 5 ms.
Each figure is from one run, of 4 s before and 9 s after, so a few milliseconds mean nothing. Other changes to the publish path came between the two.

| flood (`:4` is four connections) | others' p99 before | after | the flood got, before | after |
|---|---|---|---|---|
| `tiny:4`, pipelined | 6.7 ms | not run | 197,000 a second | |
| `http-tiny:4` | 5.0 ms | not run | 1,125 a second | |
| `bombs:4`, 60 MB in a few KB | 4.9 ms | not run | 534 a second | |
| `replay:4` | 7.1 ms | not run | 238 MB/s | |
| `batches` of 1 MB | 12.8 ms | 12.5 ms | 347 MB/s | 411 MB/s |
| `metadata:4` | 34.7 ms | 5.5 ms | 12,700 a second | 3,300 a second |
| `large`, 8 MB | 50 ms | **37 ms** | 178 MB/s | 10 MB/s |
| `large:4` | 79 ms | 19.3 ms | 202 MB/s | 13 MB/s |
| `http-large:4` | 74 ms | 19.7 ms | 60 MB/s | 17 MB/s |

Alone (`--rate 0.001`), before and after: `batches` 269 and 273 MB/s, `large` 212 and 230 MB/s, `metadata:4` 12,700 and 12,900 a second.

## Where the others waited

Stacks of the nodes' threads were sampled each millisecond.

**Metadata** is serial code. `RequestThrottle` weighed only requests, and one of 20 bytes has an answer of 7 KB, so a pause built over a hundred
answers. Now answers are weighed too, while anyone publishes. That showed a second fault. A lane read another 256 KB for each pause, however
few requests the pause had started, until the flooder filled the budget for everyone's requests and was dropped. Now it stops reading.

**An 8 MB message** was copied about ten times on its leader, mostly into fresh memory that had first to be zeroed. The collector's pauses, 2 to 3 ms,
were not the cause, though they were the first suspect. Two costs went: a link now sends a long frame in pooled pieces, and the sender no longer copies an
entry just to find that it does not fit. That was not nearly enough: `large:4` still gave 69 ms.

| option | verdict |
|---|---|
| Cut a batch into several Raft entries, so that others pass between them | The real cure, but it changes the log's format and the rule that an entry commits whole. Not built. |
| A lane and a link for large entries | The write-ahead log would still be one queue. Not built. |
| A fixed rate for large publishes while others publish | It must suit the slowest machine, and costs as much where nobody is delayed. |
| **Space them by the harm they do** (`LargePublishPacer`) | Chosen. After a large publish, the next waits for 200 quick answers for each that was delayed, between 4 and 80 MB/s. |

The first pacer counted only its own node's connections as bystanders. Once a hand-off had sent those elsewhere it paced nothing, so it now also counts
publishes that are forwarded to the node.

## Misses

- Those who meet an 8 MB message still wait 20 to 50 ms. The pacer only keeps them few, and at its slowest rate they are close to one in a hundred.
- `large` missed because the first two such messages that the nodes saw held others up for as much as 220 ms. Memory that had never been touched is the likely cause; that was not checked.
- The price is high: beside other publishers, 8 MB messages get a twentieth of what they get alone.
- On a real disk, one that all three nodes shared (`--under /tmp --fsync 0`), `batches` at 236 MB/s lifted the others' p99 from 1.4 to **74 ms**. Batches of 1 MB
  are what stock clients send in bulk, and pacing them would slow every import, so they are left to a quota.
- `batches:4` at 458 MB/s gave 16 to 19 ms a second, but 309 ms in its second second, when the peers took the node for one that loses packets and it handed off its partitions.
- The pacer works where the large publish arrives. It does not see bystanders on the other replicas' nodes, or an HTTP body of undeclared length.

## What others can expect

A node shares its time between connections even if no quota is set. A flood of tiny publishes, compressed bombs, replays or Metadata
requests leaves other publishers' p99 under 10 ms. [`bench --floods`](../docs/bench.md#floods) measures it, and [the journal](floods.md) has the conditions.

A publish of several megabytes holds up those behind it for 20 to 50 ms. So while other clients publish, a node spaces out publishes of **over 2 MiB**,
to between 4 and 80 MB/s for all of them together, depending on how many others they delay. That keeps the others' p99 at about 20 ms, and is higher
just after a start. Stock clients send 1 MB at most unless told otherwise, and a client that is alone is never held back.

Only a quota protects others from a client that fills the disks' or the network's bandwidth with ordinary batches: on a saturated disk their p99 was 74 ms.
Set `--publish-rate` well below what the disks can write. The same goes for large HTTP bodies of undeclared length, and for large publishes that arrive at a
node where nobody else publishes, since neither is spaced out.

## The kinds

| kind | the request |
|---|---|
| `tiny`, `batches`, `large` | a publish of one byte, of a thousand 1 KB messages, or of 8 MB |
| `http-tiny`, `http-large` | one byte, or 8 MB, over HTTP |
| `bombs` | a few kilobytes that unpack to 60 MB |
| `replay` | a fetch of 50 MB from the disk |
| `metadata` | Metadata for all topics |

# Packed segments and objects

**The problem.** A volume's bytes decide how few nodes will do, and a replica kept 1.15 KB for each KB published. Devices send one event at a time, so neither they nor a broker can compress
across events. A flush can: it is the first place where a partition's messages lie together.

Every time here is from four cores of a virtual machine that others kept busy, and most are one run. Trust the bytes. The CPU figures are thread time, and vary by a third between runs.

## The layout

The store counts positions in the *plain* layout, and a packed file is a view beneath the scanner. So points, retention by size, the search for a base and the index's slots mean what they did,
however a replica has cut its blocks. A block that cannot be read is a gap of zeros, which the entries' own checksums find. Keeping those checksums costs 4 bytes an entry.

The hard part was repair, which had relied on an entry being the same bytes at the same place on every replica. These were weighed, and only the last was built:

| design | why not |
|---|---|
| blocks at their plain positions, with holes between | Repair stays as it was. But each block wastes a page, so slow partitions gain nothing, and `cp` fills the holes. |
| rewrite the segment, or unpack it, at the first damage | It needs up to 128 MB of room and races with flushes. |
| pack the peer's entries again, in place | It nearly always fits. But a peer's copy can end inside a block, and another zstd may pack differently. |
| **in place, with a patch for what does not fit** | A flipped bit is mended with no room, and a missing file comes back packed. The rest goes in a sparse, plain file. |

After damage the next block is found by a marker that no client knows, so that no message can pose as a block. A segment that a recovery cuts inside a block never grows again.
A raise can be called off after folders are marked, so packing waits for the level itself.

## The codec

Commit 0a8217628 has properties for these, and cf9f63fd1 removes them. `PackingBenchmark` writes one event to a batch through the real segment code, with 1,024 to a flush.
Writing includes unpacking and comparing each block. "Events" are the made-up tracking events of 810 bytes. "DNS" is 10,000 real Zeek records from
[Brim Data's sample](https://github.com/brimdata/zed-sample-data) (CC BY-SA 4.0).

| | kept for each KB: events | DNS | events: write, µs a KB | replay, µs a KB | one small read, µs |
|---|---|---|---|---|---|
| plain | 1.153 | 1.246 | 1.5 | 1.4 | 47 |
| LZ4 | 0.397 | 0.255 | 4.3 | 1.6 | 111 |
| LZ4 HC | 0.318 | 0.199 | 29 | 1.4 | 100 |
| Snappy | 0.397 | 0.268 | 4.6 | 1.7 | 177 |
| zstd -1 | 0.317 | 0.173 | 5.6 | 2.1 | 140 |
| **zstd 1** | **0.253** | **0.154** | 4.2; 5.1 | 1.4; 2.3 | 135; 159 |
| zstd 3 | 0.252 | 0.153 | 7.6 | 2.3 | 163 |
| zstd 6 | 0.248 | 0.148 | 16 | 1.9 | 171 |
| zstd 1, blocks of 16 KB | 0.295 | 0.190 | 5.8 | 2.0 | 94 |
| zstd 1, blocks of 256 KB | 0.243 | 0.144 | 4.4 | 1.8 | 283 |

Blocks of 256 KB save 4 to 6% more, but double the cost of a small read and quadruple what one bad sector spoils. A reader that takes one entry at a time pays three times what it did, which
did not seem worth a cache of blocks. Zeek's HTTP records keep 0.181 against 1.212, and [Loghub](https://github.com/logpai/loghub)'s OpenStack lines 0.251 against 1.418.

## Slow partitions

| events in a flush | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| kept for each KB | 0.81 | 0.43 | 0.30 | 0.25 |
| write, µs a KB | 24 | 9.1 | 6.9 | 5.7 |

So the timer now skips up to seven flushes while many logs fill less than a block each. On three nodes with 2,500 partitions and 2,500 events a second (Zipf 0.6), that alone took the bytes kept
from 0.470 to 0.298, and the flush threads from 23.6 to 9.9 µs a message. Ages begin up to 14 s later, so one partition with a short limit turns it off for its node.
A dictionary for each segment was not tried: damage to it would spoil the whole segment.

## On real nodes

| | 0.5.0 | packed | aim |
|---|---|---|---|
| kept on a replica, 100 streams at 8,750 a second | 1.15 (the table above) | 0.233 | under 0.29 |
| kept in the bucket | not measured | 0.199 | under 0.29 |
| replay of one node on a capped volume, MB/s, with next to no publishes | 98 | 225 | 3 times, **missed** |
| the same, beside 500 publishes a second | 88 | 138 | |
| their p99, ms | 18 | 29 | |
| rebuild of 490,000 events, a second | 58,900 | 59,700; 70,200 at level 6 | 3 times, **missed** |

    bin/keelson bench history --json-events --under /dev/shm --streams 12 --gigabytes 0.8 --fill-rate 40000 \
        --rate 1 --seconds 7 --consumers 2 -- --disk-caps 125,3000 --memory 512m

Three nodes and their clients shared the four cores, so the packed replay was probably bound by CPU. The rebuild was not bound by the volume either: its pace was still rising when it ended, and the new node's
JVM was cold. That command's own refill, over its first 7 and 10 s only, was slower than 0.5.0's: 10 against 28 MB/s, and 22 against 40. All of these want a quiet machine.

A tester, a model, then logged the paces through two refills of 560,000 events at each level, on four shared cores. The guess was that a pace holds the refill back by counting unpacked bytes. It does not.

| | level 6 | packed |
|---|---|---|
| events a second | 46,800; 66,800 | 42,600; 56,000 |
| the cores' idle time | 7%; 38% | 3%; 4% |
| CPU of the new node's log and flush threads, s | 2.0; 1.9 | 5.6; 4.5 |
| what it took in at most, MB/s | 107; 102 | 118; 136 |
| its disk was behind | in most ticks, once it was fast | seldom |

In the slow first seconds the paces allowed about half as much again as was used, or more. So a packed refill was bound by CPU, with a cold JVM that packs each entry twice, and a plain one ends up bound by the volume.
Whether spare cores give three times is not known. Not packing the log's frames during a catch-up would save CPU, but would spend the volume, which is what packing is meant to spare.

Kafka 4.3.2 keeps 1.088 of the same events, and 0.746 with `compression.type=zstd`, since it can pack only one batch at a time.
Noise keeps 1.122 against 1.121, and took no more CPU to write (1.47 against 1.74 µs a KB) or to replay (1.29 against 1.36). Its p99 was not compared.

## Wrong guesses

- **That any gain of an eighth is worth having.** Kafka's `ProducerPerformance` sends random letters, which shrink to 0.6. Packing them tripled the flush threads' CPU, and cost a fifth of the messages
  for each CPU-second. A large block must now halve. Batches of JSON still pay about 3 µs a KB on each replica.
- **That noise costs nothing, since a file soon gives up on it.** That was timed on one long file. Real nodes have many short ones, and [paid 4 to 6%](outside-raft.md#the-regressions-traced).
- **That the tests covered the search for a block.** A bisection could end on a block that had left its window. The read threw, which stopped the node, and then each next leader. A replay of large batches
  seemed only slow. The search began at 64 KB, which no simulated file reached, so it now begins at 4 KB. `PackedFileFuzzTest` reads a large file at any position.
- **That damage would hide as little as before.** A damaged entry's length is gone with its block, so a read must go on at the next block that begins with an entry. `LastCopyTest` showed the need for that.
  A block's other entries are lost with it until a peer repairs them, which matters where the damaged copy is the last.

## When a block is packed

A block that does not shrink to half (or by an eighth, under 8 KB) is stored as it is. What looks like noise is not tried. After other failures the pause [doubles](bugs/pb7-photo-stops-packing.md), until only one block in 64 is tried.
While 32 or more partitions fill less than a block each, timed flushes come every 16 s, and not every 2.

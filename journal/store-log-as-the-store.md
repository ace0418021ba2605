# The log as the store, against writing twice

**The problem.** Each entry goes to the write-ahead log, and later to its partition's segment. That halves what a volume with a cap on bytes can carry.
[An earlier trial](store-once-or-twice.md) wrote large entries only to segments. This one writes every entry only to the log.

Commit 6566cd86 has both designs, and the next commit removes the second.

- **Twice.** Segments hold the entries, and the log's files are used again.
- **Once** (`KEELSON_JAVA_OPTS=-Dkeelson.logIsStore=true`). The log's files stay, and a segment holds a reference of 16 bytes to each entry. Entries within 40 KB of each other share a read.
  The prototype is favoured: it fills no new file with zeros, checks no checksum when it reads, frees no space, and cannot restart.

## Figures

    bin/keelson bench --local 3 --under /dev/shm --streams 150 --producers 1500 --warmup 18 --seconds 15 --patience 3 --rate R -- --disk-caps 50,3000
    bin/keelson bench history --under /dev/shm --streams 150 --gigabytes 0.35 --fill-rate 25000 --rate 3000 --seconds 5 -- --disk-caps 125,3000

The caps are [a model](../docs/bench.md#capped-disks). Each figure is from three runs, in which each cluster and its load had five or six cores.

| | twice | once |
|---|---|---|
| 15,000 a second on 50 MB/s: p50, ms | 9.7; 10.1; 10.5 | 5.9; 5.7; 6.5 |
| p99, ms | 392; 302; 368 | 14; 13; 21 |
| messages a CPU-second | 8,200; 8,200; 8,000 | 6,600; 6,700; 6,400 |
| 32,000 a second on 50 MB/s: acknowledged a second | 21,900; 23,200; 25,600 | 32,000 each time |
| p99, ms | 16,300; the other two ended with publishes unanswered, and so failed their check | 23; 29; 35 |
| replay of a node's 50 streams on 125 MB/s and 3,000 operations, MB/s | **90; 91; 91** | **2; 2; 2** |
| space, if a tenth of the bytes are kept for 30 days and the rest for one (worked out) | 3.9 days' worth | 30 days' worth, since every file has some of each stream |

The CPU row does not show that writing twice is cheaper: a disk that is behind makes larger batches. With segment writes simply skipped on a disk with no cap, CPU fell by 3 to 8%.

At 15,000 a second, writing twice needs about three quarters of the cap. The runs were also short, so the log was still growing and filling files with zeros. Those two causes were not told apart.
The guide's rule of four times the intake would ask for 62 MB/s.

**Choice: twice.** Writing once carries at least 1.25 times as much on a capped volume, and by its bytes 1.9 times. But a device's stream then lies in single kilobytes among all the others,
so each message that is read costs an operation. Replay, repair, the scrub and uploads to a bucket all read one partition at a time, and a refill of 540 GB would take days.
Sorting the log by partition, to mend that or to free space, is the second write. A flush does that sorting from memory, with no read.

## Large batches

Commit f0f69df7 lets the prototype read large entries. Four of Kafka's `ProducerPerformance` wrote 600 MB in batches of 128 KB to 48 partitions, after 400 MB of warm-up, on three nodes with `--disk-caps 50,3000`.
`ConsumerPerformance` then read it all. The designs took turns on a busy machine, so the figures are rough.

| | twice | once |
|---|---|---|
| messages a second: four times the slowest producer's | 36,900; 24,800; 21,900 | 34,000; 39,500; 30,700 |
| the most that the cap allows for long (worked out) | 23,000 | 46,000 |
| messages a CPU-second | 22,400; 18,400; 19,200 | 28,400; 27,200; 24,300 |
| replay from three nodes, MB/s | 34; 41; 64 | 87; 106; 79 |

Writing twice can pass its limit in so short a run, since its segments are synced later, and that is also why its replay is slow here.

**For large batches on a capped volume, writing once wins.** Twice stays all the same, as the only design that serves both kinds of load. A store with both would keep large entries in shared files,
which streams with different retentions would pin. It would need its own way to free space, to repair in place and to set files aside, and that was not built.

## Why batching producers miss their aims

With no cap, eight producers and a quiet machine of 32 cores. Kafka, without fsync, had one run.

| | Keelson | Kafka | ratio | aim |
|---|---|---|---|---|
| messages a second | 766,000 | 728,000 | 1.05 | 1.5 |
| messages a CPU-second | 65,000 | 101,000 | 0.64 | 1.0 |
| replay, MB/s | 1,007 | 1,110 | 0.91 | 1.5 |
| the machine's idle time while producing | 13% | 31% | | |

Two more runs of Keelson gained nothing beyond the noise: 784,000 and 64,600 with malloc never giving memory back, and 805,000 and 63,900 with `--memory 4g`.

- **Replay seems bound by the one consumer.** Against either server, its main thread took 85% of a core or more, and no shard took over half of one.
- **The rate is bound by the machine's CPU.** The producers take about 15 cores at Kafka's rate, and so 22 at the aim. The nodes would have to do 110,000 messages a CPU-second in the rest.
- **No one cost closes the gap in CPU.** In a profile on a busy machine, flushing took 28%, over two thirds of it the kernel's new pages, which writing once needs too. Shards took 28%, the compiler 15%,
  and the write-ahead log 11%. Only that last share, and the flush's copy of 1.5%, would go with the second write.

## What the second write costs

In a profile of batching producers on tmpfs, the flush threads took 18% of a node's CPU. Of that, 88% was the kernel's write, over half of it in handing out new pages. Keelson's copy took 5%, and the checksum 2%.
Checkpoints' drafts, which are among those writes, took 6%, and indexes 3%. For single messages, segments, indexes and checkpoints together are about 3% more bytes than the entries.

So there was little to cut, and nothing was, but for [the checkpoints of many active partitions](store-paced-by-publishes.md#checkpoints). Two ideas were only reasoned about.
Using expired segments' files again spares pages only while all retained data fits in memory. Writing segments with `O_DIRECT` would make the store's memory wait for the disk.

With single messages over 2,000 logs, a flush takes 2.8 µs an entry: 37% in the kernel's write, 33% in copying entries that lie far apart in memory, and 13% in opening files.
Touching sixteen entries ahead of the copy made that 2.6 µs, and huge pages from malloc made it 3.2, in one run each of `StoreBenchmark`. Both were dropped.

# Shares of a saturated volume

**The problem.** [A burst stopped all writes](bugs/ra2-burst-stops-writes.md), and a catch-up used a third of what a volume had left.
All figures are from the model of a capped volume. No real volume was tried. Unless they say "three runs", they are single runs on a busy machine, and rough.

**The roofline.** A byte goes to the log, with 4% of checksums and marks, and to a segment. With whole pages and checkpoints, a volume carries about 45% of its cap.
For messages of 16 KB that is 280 a second at 10 MB/s and 850 at 30. For 60 KB at 125 it is about 1,000.

## Overload

A device serves whoever has the most queued, so a share is a matter of queue depth.

| part | does |
|---|---|
| `WalWindow` | The log keeps only 50 ms of writes on their way, or twice the disk's own latency. A probe measures that latency now and then. |
| `SegmentSyncer` | While records wait for that window, each piece of the segments is what the log has written since the last, and 5% more. |
| `Store.isBacklogged` | Beyond three windows, a leader takes one entry at a time for each partition. Otherwise the backlog would be written twice more, in each checkpoint. What has committed without this disk does not count, so a frozen leader goes on. |
| `Checkpointer.roomBytes` | The last limit gives room in step with the checkpoint's syncs. So a start may have to replay twice that limit. Near the reserve of space it still holds appends until the checkpoint ends. |

| acknowledged in each second of a backlog | 0.5.0 | now |
|---|---|---|
| 10 MB/s, 16 KB | 293 to 1,049, and a stop if it lasts | 199 to 283, and 250 or more after four seconds; before the scrub gave way |
| 30 MB/s, 16 KB | 907 to 2,543 in three runs, and a stop if it lasts | 832 to 928, after a first second of 1,197 |
| 125 MB/s, 60 KB | stops of 6 and 3 s | 957 to 1,234, after a first second of 1,540 |

**The price.** A short burst was absorbed at up to the whole cap. It now gets half, so its backlog lasts longer.

**Each part by itself** was not timed on processes. These are the worst seconds of `CappedVolumeTest`'s four loads, in MB, where 3.6 is the roofline:

| | worst seconds |
|---|---|
| the window and the shares, with drafts and paced syncs still sent whole | 1.6, 1.7, 1.7, 2.2 |
| drafts and all syncs go through the syncer's pieces | 2.4, 2.4, 1.7, 2.9 |
| a probe of 64 KB, a queue of twice the latency and not thrice, and at most two pieces owed | 3.0, 3.3, 3.3, 3.3 |

### Wrong guesses

- **Any small sync shows the disk's latency.** It also waits behind a piece, so the estimate grew to 99 ms, and acknowledgments came in lumps.
- **The window can grow by steps.** A disk that turned to 500 ms then took a quarter of its load for six seconds. A stall now opens the window at once.
- **A window that doubles can take any load.** A sync took only the records that fitted, so with records of 500 KB it never got from one to two. When all disks took 100 and then 500 ms, 40 messages a second fell to 19 and then 3, and waited 15 s.
  On a disk of over 50 ms, a sync now takes the record that crosses its limit, and the window narrows only for a queue. To do so on every disk made an overload less even. A sync that is far slower than expected brings a probe at once. The longest wait is then 2.5 s, against 2.0 in 0.5.0. A tester, a model, found this.
- **The scrub is small.** It shares the syncer's thread, and each of its reads waits a turn on the volume. From half a minute after a start, the log therefore got 1,600 a second at 125 MB/s, and later 540. On a saturated volume the scrub now takes one step in 10 s.
- **I first blamed the log's spare files** for that, which take three turns each. To let a saturated log make its own changed nothing, and was kept.
- **A limit on each partition's share at the leader,** or on each link's credit, was only reasoned about. Neither bounds what a follower's log queues.

### Large entries

A burst of 1 MB messages on 10 MB/s still came in lumps. In the simulator they were up to 17 s apart, and a trace of the window showed three causes:

- A write that took 318 ms after one of 178 counted as a stall, which opens the window wide. It must now take four times as long as the last.
- The window opened again after each lump, although 36 MB in 5.5 s had shown that bytes were the limit. That now ends the stall.
- A probe cannot be smaller than a record, and the segments' pieces followed it. So the latency crept from 155 to 340 ms. Pieces are now small during a probe.

With the first two mended, one second in 30 was still empty. With all three none is, for entries of 300 KB to 1 MB, and the worst has 1.5 MB where the lasting rate is 3.6.
On processes, the seconds of such a backlog had 0 to 42 acknowledgments before, and 4 to 9 after, in one run each.

### The first second

With 16 KB on 30 MB/s, the seconds of a backlog had 856 to 945 acknowledgments in one run, where the roofline is about 915. So the worst was 91% of the best.
It is 72 to 78% when a burst begins while no checkpoint runs, since its first second is then better: the segments take their share only after a flush.
To start their share at once would meet the aim of 80% by slowing that second, and help no message. It was not built.

### What is left

- At 10 MB/s and 55% of the lasting rate, p99 during a checkpoint was 100 to 130 ms, against 70 to 85 in 0.5.0. It began when the scrub does. Since the scrub gives way, one run had 50 to 90 ms in the seconds after that.
- Thousands of partitions were overloaded only by arithmetic, and a hundred in the simulator.

## Checkpoints that hold no entries

Counters in the model showed 60 MB of drafts for 230 MB of log, with 2,500 busy partitions, and over 200 MB in a node's first checkpoint. A flush of so many takes a second, and all that came meanwhile was written to both copies.

| option | verdict |
|---|---|
| flush again until little is left | Each flush has the same fixed cost, so it does not converge. Not built. |
| refer to those entries' places in the log | A new format, in which a damaged log leaves a snapshot ahead of its entries. Not built. |
| capture the logs, flush what their snapshots cover, and move the images along | Built. The format is the same. |

It saved 8% of a volume's bytes with 300 streams, [in one run](store-packed-log.md#bytes). With large batches the drafts' writes fell from 2.9% of a node's CPU to 0.4.
The drafts' size had also spaced a fast log's checkpoints, so they are now at least a second apart, up to 512 MB. And a checkpoint drops its pace only when the log has grown by twice the distance, and no longer after 256 MB. Neither was timed by itself.

The segments' pace, pieces and share are multiplied by what packing has lately left of an entry. Otherwise a packed checkpoint would end early, and load the volume meanwhile as a plain one does.

## The read before a sync

A write that ends inside a page which is not cached makes the kernel read that page, under the writer's lock: 670 to 850 times a second on ext4.
A frame that begins a page now fills the rest of it with zeros. The next frame begins in those zeros, as it would in a new file, so the format is the same, and no sector of a frame is written twice.
The device writes whole pages anyway, so this costs no bytes. To start each frame on a page would cost 2 KB a sync, and need a new format. The model counts such reads now, and `CappedVolumeTest` finds none.

## Catch-up

With 2,500 partitions at 25 MB/s, a volume of 125 has about 32 MB/s left, and more while the segments' writes can be put off.

| | gains, MB/s | p99 in its later seconds, ms |
|---|---|---|
| 0.5.0, three runs | 12; 18; 18 | 14 to 29 |
| with the changes above | 22 | 16 to 33 |
| a few partitions at a time, and syncs 2 ms apart meanwhile | 17, and 4 with smaller segments | 13 to 33 |
| and reads of 192 KB at least | 38 | 11 to 19 |
| the same, three runs | 43; 37; 41 | 10 to 19 |

I had guessed that the pace was too timid. But each read was cut to half of a shard's window, as little as 16 KB, which by arithmetic used up the leaders' operations. Large reads were the whole gain. The third row's changes were not timed apart from them afterwards.
The first second or two after the node's start still have a p99 of 90 to 150 ms, against 35 to 96 in 0.5.0.
That was SC1b: see below.

The simulator showed a p99 of 123 ms on volumes of 40 MB/s, for another reason: each entry of over a sixteenth of a read, 14 KB on a real node, was read by itself. Entries of up to a quarter now share a read, and that p99 is 23 ms.
What is left there is the first tenth of a second, in which all shards read ahead before the pace is charged. Half the first pace changed nothing.

The floor doubles for each 30 s that a catch-up is held back, up to 32 MB/s. A deadline by the backlog's size would leave a rebuild of terabytes unpaced for hours.

### Publishes during a catch-up (SC1b)

While one replica is behind, each commit needs both other disks, and those are the ones that read for it.

| the worst second's p99 in the simulator, ms; gain, MB/s | 4 MB/s on 40 | 9 on 125 | 25 on 125 | 3 on 30, for 50 s |
|---|---|---|---|---|
| left on the volume, MB/s | 15 | 50 | 34 | 11 |
| before | 36; 21 | 9; 61 | 17; 45 | 46; 10 |
| one thread reads for a catch-up, and another for each 150 MB/s of its pace | 15; 20 | 4; 61 | 7; 42 | 30; 10 |

The gain can exceed what is left, since the segments' writes are put off. The second row was measured with exactly one thread.
The log's syncs had queued behind a read of each of the three threads. I had meant to charge the read-ahead to the pace, but what a partition grows by is not paced, so all shards would still have read at once.

Two more changes made no difference in those runs, where the receiver's disk was the limit. They matter where the sender's is, as in `HeadroomTest`'s queue with 20 MB/s left:

| | result |
|---|---|
| before | The pace ran away past 200 MB/s. The floor rose above what was left, and the queue then became the usual wait. |
| late publishes slow the work to its first floor | the same |
| a wait counts as usual only after 200 ms at the floor | the same |
| both | 19.9 MB/s, and no wait over 17 ms |

On processes, before these changes, the worst second after a thaw had 22 ms with 50 streams at 9 MB/s, and 38 with 2,500 at 25. After a restart it had 49 with 50 streams, perhaps since the starting JVM shared the four cores.

**That is not the end of SC1b.** Later, with the machine's load at 27 to 50, the worst second after a thaw had these. The nodes and the benchmark shared four cores.

| p99, ms | before | after |
|---|---|---|
| 50 streams at 9 MB/s | 22, at a load of 20 | 17 |
| 2,500 streams at 25 MB/s | 158; 165 | 330; 155; 509 |

The last four of those with 2,500 streams were in turn, and all gained about 55 MB/s or more. The peak is always in the second second, and was 38 ms on a quieter machine, so I suspect the cores. It was not traced.
The 330 and the 509 had the highest loads, but these runs do not rule out that one reader made it worse.

**It was the cores.** With counters in the model, no read or sync of a sender waited over 4 ms for its volume during such a catch-up. It read 75 MB/s, and with the log and the segments that is the whole cap.
The peak is in the second in which the thawed node writes its 100 MB of backlog, on the same four cores. With twelve cores, after 13 s of a frozen disk:

| the worst second's p99, ms | the host stole over 4% | a quiet host |
|---|---|---|
| 0.5.0 | 35; 39 | 16 |
| with spares and all of this page | 27; 31 | 24 |

So spares did not make it worse, and three nodes have none. The aim of 20 ms is still missed, by two seconds of ten in the quiet run.

## A plain publish

15,000 a second on 250 streams, with no caps, three runs in turn: p99 was 9.9; 7.3; 6.5 ms before and 7.1; 7.1; 9.5 after. Messages for a CPU-second were 5,929; 6,710; 6,987 and 6,562; 6,913; 5,979. So no difference showed.
The later build had other changes of the release too, and lacked those to the scrub and the spare files.

# A load generator that checks every answer

The fleet's load is 350,000 one-message requests a second on 30,000 connections. The stock producer
has a thread and a buffer pool for each instance, so 30,000 of those were never tried. All timings
here are from a 32-core virtual machine that was busy with other work, and are rough.

## Checking without remembering

Keeping each acknowledgment until it is read grows with the consumer's lag, which is largest just
when a fault makes the run interesting, and it ties a producer to its consumer's thread. That was
only reasoned about. Instead a message's bytes are a function of its producer, sequence number and
due time, so a reader checks them alone; and each side folds offsets into a digest for each
producer, compared at the end. The price is that a moved message is traced to its producer, not to
its offset. `AuditTest` plants each kind of fault.

The first failure it reported was not a loss. In a test against Kafka 4.4 with 34,000 connections,
one of three brokers was killed, another ran out of open files, and 77,287 messages were called lost
because nobody could serve them. Lost means unreadable, and `docs/bench.md` says so.

## What it costs

I guessed 15 µs a message and gave each thread 25,000 a second. Against Kafka, threads were full at
20,000: lateness p99 was 161 ms at 40,000 a second on two of them.

| measured | CPU a message |
|---|---|
| `bench echo`, 15,000 connections, 40,000 a second, one thread | 21 µs |
| Kafka, 15,000 connections, 20,000 a second, one thread | 54 µs |
| Keelson, 30,000 connections, 60,000 a second, six threads | 44 µs |

`perf` put 67% of the second row in the kernel, and 27% in one place under the loopback send, where
the broker's thread is woken. For the third the kernel had 52%. The Java part was flat: no method
over 3.2%. So Kafka's message classes stay, with no hand-made frames, and a thread gets 12,500 a
second. At these figures the whole fleet's load needs about 15 such cores, and on real machines it took 14.

I expected huge pages or compressed pointers to help, with so many connections out of cache. Four
shards of one run used ZGC, ZGC with huge pages asked for, Shenandoah and G1: 7.3, 8.1, 7.7 and 6.2
CPU-seconds, and in a second run 3.9, 3.9, 3.9 and 3.7. The machine was overloaded both times, so
this shows only that there is no large gain. ZGC stays, because its pauses cannot reach a p99.

Later its threads were made to work in rounds of 250 µs, deaf to their sockets in between, which took a third off
its cost ([the bottlenecks](node-bottlenecks.md), item 7). A thread then got 20,000 a second.

## Frames by hand, on bare sockets

For the whole peak on one machine, 39 µs a message would take 14 of its 32 cores. A new profile (10,000 connections)
had 64% in the kernel, with 44% under `sendto`, which on loopback also does the receiver's TCP work. The Java third
was mostly the self time of short methods that touch a connection's objects, which I read as cache misses.

Two generators loaded one node at the same time, with 4,500 or 6,000 connections and one thread each, on four cores
that had other work. So the figures are rough, and only those in one row compare.

| CPU a message, in µs | a second, each | first | second |
|---|---|---|---|
| before; now * | 10,000 | 41.1 | 32.5 |
| before; now * | 15,000 | 32.5 | 26.4 |
| before; now * | 20,000 | 32.1 | 26.2 |
| frames by hand and sent past the channel, but read through it; now | 10,000 | 36.0 | 32.3 |
| now, with ZGC; with Shenandoah, huge pages and compact headers * | 15,000 | 21.7 | 21.5 |

\* The node was overloaded, which both generators saw alike.

That is a fifth less, and it is a gain in the tool, not in Keelson. `ProduceFrames` writes the request and reads the usual
answer, and a test holds it to the bytes of Kafka's classes. `EpollFrameSocket` gives a bare socket to Netty's event loop,
with no channel. I had hoped for half, but the kernel's share does not move. Huge pages again gave nothing. The bytes of
messages (2% of the time) and the rounds of 250 µs stay as they were, so no check or wait has changed. A thread now gets 25,000 a second.

One stream's producers were already spread over all threads, but one thread reads the stream, on top of its share of them.
Producers now go to the least busy thread, with eight reads counted as one publish.

## A heap that does not grow

A later profile (async-profiler, 30,000 connections, 120,000 a second, on a machine with other work) had 40% under `sendto`, 6% under
`recvfrom`, and no Java method above 3%. The one avoidable part was 8.6% in page faults and `fallocate`: ZGC was growing its heap, and
Netty's default allocator took fresh pages for large fetch answers. A process with more than one thread now starts with 1 GB of heap
touched, which the collector aims to stay within, and uses the pooled allocator. A second profile had no faults left, but the machine was
overloaded during it, so the gain in CPU for each message is not measured.

## The generator's work is not the server's delay

A replaying consumer first shared a thread with producers. In the second that it started, p99 was
56 ms, of which 43 ms was the generator's own lateness. Such consumers now have their own threads.

## Shards follow leaders

Streams are dealt to shards by their first replica, not by number. Dealt by number, 24 shards on 120
nodes would each have about one stream on each node, and so one fetch for each message, doubling the
requests (reasoned, not measured). The cost is that one node's clients all reconnect from one
shard: with 4,900 of them, lateness reached 392 ms in the second that they moved. A fleet node has 250.

## How its producers behave

Each producer has its own connection and producer ID, and up to five requests of one message each in flight. It handles trouble as Kafka's Java client does:
it follows a hint to a newer leader at once, which counts as no error, and otherwise backs off from 100 ms to 1 s.
A silent node costs it the whole `--request-timeout` (30 s), so set that and `--connect-timeout` as your devices would.

Unlike Java's, these producers never batch a backlog, never give a message up, and share their metadata requests. A stock client would recover sooner from a long stall, and ask more of the cluster in a failover.

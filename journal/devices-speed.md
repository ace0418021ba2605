# 30,000 devices over TLS

    bin/keelson bench --local 3 --under /dev/shm --mqtt --identities certificate --streams 2000 --producers 30000 --rate 100000 \
        --topic-setting retention.ms=8000 --warmup 24 --seconds 15 --faults '3 slow 2 2000' -- --memory 8g

This [had given](mqtt-publishing.md) a p99 of 13,100, 9,680 and 119 ms, with hundreds of leader changes and fetch errors. It looked like nodes that collapse under overload.

## The generator was full

It gave each thread 25,000 messages a second, a figure from before it had TLS. Four threads have 60 CPU-seconds in 15 s, and those runs had used 57 to 64. The report now has the busiest thread's load.
One run each, at c56e8c75, on 32 cores that ran nothing else:

| load | threads | busiest | late, p99 | p99 | nodes' CPU a message |
|---|---|---|---|---|---|
| MQTT with certificates | 4 | 89% | 76 ms | 92 ms | 127 µs |
| the same | 10 | 51% | 1.6 | 25 | 138 |
| HTTP with certificates | 10 | 53% | 1.6 | 27 | 149 |
| plain MQTT | 8 | 37% | 0.9 | 20 | 90 |
| Kafka's protocol, 150,000 a second | 10 | 43% | 1.0 | 16 | 76 |
| the same over TLS | 16 | 49% | 3.0 | 29 | 105 |

**The fetch errors were no failures.** The slow node hands off its 667 streams, and a consumer hears of each as `NOT_LEADER_OR_FOLLOWER`. Those were the only errors: 668 to 709 a run.

**Overload does not collapse.** The waits of seconds were the generator's own queue. To overload the nodes instead, all three were made 12 times slower for 17 s (`--faults '3 starve 1-3 12; 20 resume 1-3'`),
under 3,000 MQTT devices at 6,000 a second on a busy machine. They went on acknowledging 1,500 to 3,500 a second. No leader moved and no connection closed, and the backlog was gone 4 s after the fault.
A node sheds MQTT's load by answering late and by not reading, since a client drops a message that is refused.

## What TLS costs

In profiles on a busy machine, `TlsRecords` has 10% of a node's time, for MQTT and for Kafka's protocol. The ciphers' arithmetic is under a third of that. The rest is spread over the JDK's engine, which I read as cache misses.
Yet TLS raised the nodes' CPU by 39% in the table. The generator's own CPU rose by 82% on the same cores, which slows the nodes too: side by side, below, it is 22%.

| option, none of which was built | why not |
|---|---|
| BoringSSL for records | Through Netty it takes a fifth of the generator's 53 µs, which is no better than the JDK. |
| A cipher provider that keeps only the key for each connection | It would expand the key for each record, and the engine's other objects remain. |
| Our own records, with the keys taken from the engine | Perhaps 5 µs, for cryptography by hand and more private fields. |

My first guess was that decrypting into a direct buffer missed the JDK's quick path. It does not: the engine decrypts in place, in our array.

## What was changed

An MQTT publish with a certificate made about 16 KB of garbage, and most of a young collection went on scanning the connections' objects that had been written to.

| change | its share before |
|---|---|
| A device's one message is stamped before its batch is built. It was built, scanned and copied. | 2.3% of the CPU, 18% of the garbage |
| A short answer goes to the socket with no buffer and no queue. | about 1.5% of the CPU |
| Clients get AES-128 first. With a map that is now made on first use, an idle MQTT connection went from about 9,900 bytes to 9,332. | |

Those shares are from profiles. No change was timed by itself. The two sizes are slopes between two numbers of connections, taken with different commands.

`PeerCertificates` stays. A parsed certificate is 4 KB, and only 0.7 of the 10 KB are to spare. The one public way round it is to replace the JVM's X.509 parser, which is more intrusive than one field.

Jazzer (`bin/fuzz mqtt.listener.MqttFuzzTest 900`) tried 220,228 inputs on the MQTT listener, and found nothing.

## After those changes

At dd0c67dd, which also has changes to the publish path behind the front door, on 32 cores that ran nothing else. Every check passed, and the generator was at most 1.8 ms late.

| the command above, twice each | median | p99 | nodes' CPU a message |
|---|---|---|---|
| MQTT | 9.5; 9.5 ms | **22.0; 24.5 ms** | 117; 115 µs |
| HTTP | 10.1; 10.3 | **25.1; 25.1** | 134; 138 |

The aim of 20 ms was missed.

Each pair below ran once, at the same time, so that both sides met the same contention. Each side had 1,000 streams and 15,000 producers.

| pair | nodes' CPU a message | p99 | aim |
|---|---|---|---|
| Kafka's protocol over TLS; plain. 75,000 a second each, with a slow disk. | 100; 82 µs | 16.2; 16.6 ms | at most a quarter more: 22%, so met at this size |
| plain MQTT; `--any-node`. 50,000 a second each. | 89; 80 | 14.3; 11.5 | no more: **missed by 11%** |

An MQTT node builds the batch that a Kafka client would, and decodes and stores the two properties that number a message. In a profile on a busy machine, Netty's decoder had 2.1% of a node's time, building the batch 2.2%, and the properties 1.4%.
That is half of the gap.

## What profiles with many connections showed

async-profiler watched one of three nodes, with 2,000 streams: 30,000 MQTT devices that offered 30,000 a second, and 9,000 HTTP devices that offered 12,000.
The machine was busy, and the nodes were behind, so the shares are rough. No CPU profile was taken at 100,000 a second.

| an MQTT node's shard threads | share of their time | share of the node's garbage |
|---|---|---|
| ticks of partitions, which a backlog makes dearer | 32% | 9% |
| the system calls that read and write sockets | 14% | |
| the JDK's TLS | 9% | 19% |
| from a PUBLISH to its partition | 10% | 39% |
| ticks of MQTT's connections | 7% | |

| what was wrong, and is changed | what the change gains by itself |
|---|---|
| Four times a second, each MQTT connection's tick followed about ten pointers. That was more visits than publishes. A publisher's tick now reads one object. | Its share fell from 1.3% to 0.5% of a lone node with 5,000 plain connections. With certificates it was the 7% above, and was not profiled again. |
| Netty's decoder makes several objects for each string and property. `UsualPublish` reads the common PUBLISH, and leaves all else to Netty. | In a loop over a numbered message of 1 KB, three times alternately: 0.5, 0.5 and 0.8 µs in place of 1.9, 2.2 and 2.8, and 1,536 bytes in place of 3,360. On that lone node, 1.5% in place of 4.3%. |
| An HTTP connection stayed on the shard that it was dealt, so seven of eight publishes changed shards twice. Its answer was also written ahead of the turn's frames and sync. It now follows its partition, and is answered last. | The HTTP rows below, which also have the next change. The old build's run had CPU stolen, so they overstate it. Against the earlier quiet runs, the median fell by 0.7 ms, and the CPU and p99 did not. |
| Any change of the metadata, such as a new stream, had every device search its rules and revocations again. Only a change of accounts does now. | Found by reading, and not measured. |

Not built: writing a one-record batch without Kafka's builder, for about 1% of the CPU, and parsing an HTTP head in the read buffer, for 5% of the garbage.

## Where it stands

The first command, with `KEELSON_JAVA_OPTS=-Xlog:gc,gc+phases=debug:file=gc-%p.log`, on 32 cores that ran nothing else. *Before* is fa1a346f and *after* is f3d55790. The rows are all the runs, in order, and every check passed.
The host took CPU from the first three.

| | | stolen | median | p99 | nodes' CPU a message | the generator's |
|---|---|---|---|---|---|---|
| MQTT | before | 11.5% | 15.6 ms | 117 ms | 151 µs | 57 µs |
| | after | 14.3% | 14.6 | 59.6 | 138 | 56 |
| HTTP | before | 4.1% | 11.7 | 33.2 | 148 | 56 |
| | after | 0.1% | 9.5 | **26.2** | 135 | 53 |
| MQTT | before | 0.1% | 9.5 | 24.5 | 125 | 52 |
| | after | 0.1% | 9.5 | **23.0** | 112 | 51 |
| HTTP | after, with `-Dkeelson.minThreads=8` | 0.1% | 9.7 | 25.6 | 143 | 56 |

MQTT took a tenth less CPU in both pairs, though only 3% less than dd0c67dd had in other runs. The pairs with Kafka's protocol were not run again.

**The aim of 20 ms is still missed, and the logs point to young collections.** These are the p99s of the 15 seconds of the HTTP run that gave 26.2:

    31.8 20.2 14.9 20.6 39.5 28.5 16.2 25.1 34.7 24.0 16.6 19.3 38.6 24.0 15.9

The peaks are 4 s apart, and so were each node's collections, which took 11 to 19 ms. Over MQTT both come about every 5.4 s, and a pause takes 10 to 16 ms. The two logs were matched by their periods, and not by the clock.
With one disk out, every publish needs both other nodes, so their pauses alone cover about 0.7% of the time, before the backlog. In the quietest seconds p99 is 15 to 17 ms.

Of a pause, about 4 ms scan the old objects that were written to, and 3 ms copy 12 to 40 MB. The rest was not broken down. Nearly every connection is written to between two collections, and the JDK's cipher keeps a new nonce for each record.
So less garbage makes pauses rarer, but no shorter.

My first guess was that threads which are packed to 78% queue for too long. The last row refutes that: a thread for each shard costs 6% more CPU, and gains nothing.
Not tried: ZGC, which [lost at a light load](node-collector.md) before there were so many connections, and more threads for the collector.

`bin/keelson bench crowd --mqtt --under /dev/shm` ran once at f3d55790 on the same cores. All 10,000 got in, the others' p99 was 13.7 ms with no failure, and a connection held 9,482 bytes. The time until all were in was not kept.

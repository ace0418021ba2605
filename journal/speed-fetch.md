# What a fetch costs

This replaces the conclusion of [serving fetches](kafka-fetch.md), which kept Kafka's message classes and a copy of each batch in the
session. Every figure here is rough: three nodes and their clients shared six cores, on a machine whose load average was above 20.

## Consumers that keep up

At the peak a node sends 117,000 messages a second from 670 partitions. With a response every 2 ms, nearly each message has its own
entry in the response and in the next request. The aim was 1 µs of the loop's time for a message. **We did not reach it.**

    bin/keelson bench --local 3 --under /dev/shm --streams 200 --producers 2000 --rate 30000 --warmup 20 --seconds 8

This gives each partition about the peak's rate. The cost is the time that `perf` saw under `kafka.fetch` and the Fetch codec on one node
in 4 s, divided by that node's 40,000 messages. It leaves out the socket's write. Each row is one run.

| | µs a message | p99 to a consumer |
|---|---|---|
| before | 4.8 | 14.0 ms |
| one copy, a hand-written codec, a table that needs no key, no second visit | 2.9 | 15.2 ms |
| the same, with the interval forced to the 10 ms that it has at the peak | 1.8 | 18.1 ms |

The last two rows also have lanes, so only the first column compares like with like. The peak's own rate was not run.

- **One copy.** A cursor notes where its batches lie in the log's memory, and they are copied once, into a frame of the exact size. Batches
  that must outlive the cycle are copied to the heap first, so no response depends on the log's memory.
- **The codec.** Fetch is now the one API that is encoded by hand. `FetchRequestTest` and `FetchEncodingTest` hold it equal to `kafka-clients`
  in versions 4 to 18, and the request is still read through `MeteredReader`, so its limits are unchanged.
- **No second visit.** A cursor used to be visited again after each response, in case the client had not moved it. Now it expects the
  move, and goes back if the next fetch does not make it.
- **The interval** follows the rate at which the node sends batches. We did not use the loop's idle time, which the simulator does not have,
  nor the entries in a response, which the interval itself changes.

What is left is spread over the cursor, the replica, its log and the entry, and looks like cache misses. The copy is 0.3 µs. The store
still makes an `Entry` and its buffer for each message.

## Replays

`ConsumerPerformance` read 4 GB from 48 partitions at 570 to 790 MB/s, and from Kafka without fsync at 890 to 1,140. We guessed that the
node was the limit, since it read only after it had been asked. So a session now reads ahead, from where it expects the client to move,
while the response budget is under a quarter full and the client is prompt. Large batches become parts of the response without a copy, and
the connection's lane copies them for the socket. `ColdReadThrottle` is unchanged, so publishes are protected as before.

The guess was mostly wrong. **`ConsumerPerformance` did not get faster**: 590 to 640 MB/s, beside Kafka's 820 to 900 in the same minutes. It
waited for the network for 0.5 s of 6. The rest was its own thread, with 2 s in first touching its heap and more in code not yet compiled.
We did not find out why it loses less to that with Kafka. A node also spends about three times Kafka's CPU on a replayed byte, because it
reads into the heap and checks every entry, where Kafka uses `sendfile`.

To choose the size of a response we used a consumer that replays the same data several times, and took its rounds after it had warmed up:

| response | MB/s | the consumer's thread is busy |
|---|---|---|
| 0.4 MB | 800 to 980 | 74 to 78% |
| 0.9 MB | 940 to 1,040 | 70 to 85% |
| **2 MB** | 1,070 to 1,280 | 81 to 87% |
| 2.6 MB | 900 to 1,230 | 84 to 91% |
| 8 MB | 940 to 1,000 | 85 to 90% |
| Kafka, 16 MB | 950 to 1,270 | 93 to 99% |

Small responses stay in the consumer's cache but leave it waiting, and large ones do the opposite. At 2 MB a warm consumer is level with
Kafka, within the noise. The old code was not measured with this consumer.

A last run of the finished code, with three replays in a row of a freshly written topic, gave 458, 722 and 764 MB/s in `ConsumerPerformance`,
and Kafka gave 1,206, 1,307 and 1,293. So the ratio is still about 0.6. The publishers' p99 during a replay was not measured again.

Fetch is the one API whose request and response are encoded by hand. Tests hold them equal to the classes of `kafka-clients` in every version.

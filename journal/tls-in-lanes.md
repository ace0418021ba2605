# TLS in lanes

## The problem

Netty's `SslHandler` belongs to the loop's thread. So every read and write of a TLS connection was serial code, which
stops all lanes. At 100,000 publishes a second a secured node was in a pause three quarters of the time, its lanes
never left their first thread, and publishes waited for seconds.

## The options

| | |
|---|---|
| A Netty event loop for each lane thread | Not built. A connection moves to its partition's lane, and lanes move between threads, but a channel is costly to move. |
| TLS in the kernel | Not built. The JDK's engine does not give out its traffic keys. |
| An engine of our own from the first byte | Not built. It would repeat Netty's handshake code and the limits on unauthenticated connections, to speed up what happens once for each connection. |
| **Take the engine from Netty after the handshake** | Chosen. What is left to do is small: whole records in, whole records out. |
| A native engine | Not tried. The JDK's takes about 15% of the lanes' time, which bounds the gain there, and it would be one more native library. |

## How it works

`TlsRecords` replaces the `SslHandler`: for a Kafka connection once the client has signed in, and for a peer's data
connection once it has its link. Handshakes, sign-in, heartbeats and HTTP stay serial.

- **Reading.** The lane reads into its usual buffer and decrypts there, record by record. Only the start of an unfinished record is kept.
  What Netty held at the hand-over, and what it reads at a hang-up, take the same path.
- **Writing.** An answer is encrypted when its turn to be sent has come, because records are numbered. What the socket has no room for goes to
  Netty as it is, just as in plain text.
- **Key updates** are answered before the next data, as RFC 8446 allows. More than 2 KiB of records with no data, while nothing is sent,
  closes the connection. So does a renegotiation in TLS 1.2, whose arithmetic must not run in a lane.
- **close_notify** closes the connection once the data before it has been taken. It is sent too, unless earlier records were dropped.
- **Memory.** Unfinished records are charged to the same budget as before. That budget is serial, so a lane reports in the next pause,
  and asks for one when all lanes together hold 1 MiB that it has not heard of.
- **Authorization** reads a snapshot of the users for each version of the metadata, which lanes fill side by side.

## The numbers

    bin/keelson secure --out secrets 127.0.0.1
    bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate 100000 \
        --warmup 12 --seconds 8 --config secrets/admin.conf -- --memory 4g --security secrets/nodes/127.0.0.1

Three nodes and the load shared 32 cores, with 2 ms added to each fsync. Each row is **one run of 8 seconds**, for 3 of which a profiler
was attached to one node, so the tails are rough. Every run read back all that was acknowledged.

| a second | | p50, ms | p99, ms | messages a CPU-second | lane threads |
|---|---|---|---|---|---|
| 100,000 | plain | 5.3 | 7.5 | 19,000 | 3 |
| | TLS in serial code (188107a) | 1,790 | 6,700 | 21,100, in the large batches of a backlog | 1 |
| | TLS in lanes (67efde0) | 5.5 | 8.0 | 15,700 | 4 |
| 200,000 | plain | 5.6 | 9.1 | 22,700 | 5 |
| | TLS in lanes | 7.1 | 21.5 | 15,700 | 8 |

TLS costs 21% more CPU for each message at the lower rate, and 45% at the higher. The engine accounts for only a part of that.
The rest was not tracked down. At 200,000 the young collections took 6 to 30 ms, where in plain text they took 3 to 10, and the load generator,
which has TLS to do as well, was 2.5 ms late at its 99th percentile instead of 0.7.

## What was nearly missed

A node that stops trusting an authority closes its peers' connections, and it found them by looking for an `SslHandler`. With that handler
gone, a stolen key would have kept its data connection until the loss of the heartbeats ended the link. It now closes every peer's connection.

# Serving fetches

## The problem

A consumer long-polls 25 to 150 partitions of a node with `fetch.min.bytes=1`, and a message arrives
every few hundred microseconds. Answered naively, each message costs a fetch, and each fetch a walk
over every partition.

## A session belongs to its connection

Kafka keeps a node-wide cache of fetch sessions, with eviction. Clients start a new session when they
lose a connection, so we keep exactly one on each connection instead, and there is nothing to evict.
Clients that ask for no session get one too: their full request is compared with it, so their watches
on streams also persist. The cache was only reasoned about, not built. `FetchTest` shows that an
incremental fetch of 100 partitions, one of them busy, looks at that one alone.

A read that waits for the disk does not hold the answer back. Its batches stay with the session for
the next fetch. Dropping them would be simpler, but a consumer with one live partition and one old one
would then never get the old one. That too was reasoned, not measured.

## The interval between answers

Three nodes at commit bee4ff2 (before a rebase), with the default in `DoorSettings` changed for each run:

    bin/keelson bench --local=3 --under=/dev/shm --streams=150 --create --producers=3000 \
        --rate=15000 --warmup=15 --seconds=15 --consumers=2

The 32-core machine had a load average of 16 to 20 from other work, so the figures are rough. Two
rounds, in the order shown:

| interval | acknowledged for each CPU-second of the nodes | p99 to a consumer |
|---|---|---|
| 0 ms | 7,785 and 9,378 | 10.5 ms (the generator ran 3.7 ms late) and 5.3 ms |
| 2 ms | 7,793 and 8,241 | 6.7 and 6.8 ms |
| 5 ms | 8,960 and 8,920 | 9.5 and 9.5 ms |

We expected the interval to save CPU clearly. With two consumers the saving, if any, is smaller than
the noise; the cost in delivery time is plain. The default stays at 2 ms, because it bounds what one
consumer can cost a node at 500 answers a second. It should be measured again on a quiet machine.

## Where the loop's time goes

`perf record -g` on one node under the same load, 9,389 samples of the loop's thread: `sendto` 33%,
`epoll_pwait2` 15%, `recvfrom` 6% (each counts peers as well as clients), and the door's own code 14%,
including the Kafka and Netty classes that it calls. No method in the door had more than 1.5%. So we
kept the generated message classes, and the copy of each fetched batch into the session.

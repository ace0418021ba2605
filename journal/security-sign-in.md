# Signing in without stalling those who publish

All figures are from one 32-core machine that others were loading at the same time (load averages of 15
to 60), with data on tmpfs and 2 ms added to each fsync. They are rough.

## A crowd of 30,000

This pacing let a crowd with short timeouts keep itself out. [A later entry](tls-crowd.md) replaces it.

One loop serves every socket, and a TLS handshake is far more work than a publish. Three secured nodes
carried a steady load while two more processes opened 15,000 connections each, all through TLS and SCRAM:

    keelson dev -- --security secrets/nodes/127.0.0.1 --fsync-delay-ms 2
    keelson bench --config secrets/admin.conf --create --prefix live --streams 60 --producers 300 --rate 3000 --seconds 50
    keelson bench --config secrets/admin.conf --create --prefix a --streams 60 --producers 15000 --rate 300 --threads 2 --consumers 0
    (and the same with --prefix b)

The steady load's p99 was about 4.7 ms in quiet seconds. Over its 50 seconds, which include the crowd:

| handshakes | all signed in after | p99 | worst second's p99 | longest wait | load average |
|---|---|---|---|---|---|
| on the loop, accepted at once | about 19 s | 15.9 ms | 169 ms | 184 ms | 21 |
| on two threads, accepts paced | about 14 s | 7.3 ms | 13.4 ms | 30 ms | 15 |
| the same | about 16 s | 12.5 ms | 25.1 ms | 52 ms | 22-29 |
| the same | about 20 s | 21.5 ms | 69.3 ms | 87 ms | 56 |

No run had an error or a change of leader. In the last row the worst second came before the crowd. In the
first, p99 stayed near 12 ms after the crowd was in, and I do not know why. The generator keeps only 64
connections a process in progress, which flatters the first row: real devices would not wait their turn.

Pacing is done by not calling `accept`, so those who wait are in the kernel's queue and cost nothing. What
remains is mostly the collector: in the best run, a node paused for 4 to 6 ms about four times a second
while its live heap grew. The busiest node held 11,217 connections in 93 MiB of heap, with 553 MiB
resident at most. I had guessed 5 KiB a connection; it is nearer 7.

## What TLS costs

`keelson bench --local 3 --under /dev/shm --streams 100 --producers 1000 --rate 9000 --warmup 20 --seconds 20`,
alternately without and with `--config secrets/admin.conf -- --security secrets/nodes/127.0.0.1`:

| | acknowledged per CPU second | p50 | p99 | generator's own lateness, p99 |
|---|---|---|---|---|
| plain | 6,812; 7,141 | 4.0; 3.7 ms | 5.5; 5.6 ms | 0.6; 0.5 ms |
| secured | 5,975; 5,658 | 4.7; 4.3 ms | 11.0; 14.9 ms | 2.8; 7.5 ms |

So security costs about a fifth more CPU. The generator ran late in both secured runs, so their p99 says
little. The TLS is the JDK's. BoringSSL was only reasoned about: it should cost less for each record, but
is one more native library, with buffers outside the memory budget.

## SCRAM: Kafka's class, then our own

The first version used Kafka's `ScramSaslServer`. The Java client signed in, and Debian's kcat
(librdkafka 2.0.2) was told that its password was wrong. Old librdkafka repeats its own nonce in front of
the server's, and Kafka's class demands equality. Ours accepts a nonce that ends with the one it sent. The
proof still covers the server's fresh nonce, and `aProofCannotBeReplayed` holds it to that. The
cryptography is still Kafka's `ScramFormatter`.

## The first administrator

Only reasoned about. If each node stored the first password into the metadata at start, a restart could
bring back one that had been deleted. So it stays in each node's file, counts only until the cluster holds
another for that user, and the user cannot be deleted.

## What a stranger may do

| until it has signed in, a connection | limit |
|---|---|
| is accepted | at 1,000 to 2,000 a second on each port, or as fast as handshakes finish. In a crowd the newest goes first, and one that has waited for 30 s is closed. |
| may then stay | 10 s |
| may be one of | 2,048 on each port, or fewer if open files are short; the oldest makes room |
| may hold | its part of [a budget for all such connections](../docs/limits.md#memory), which no signed-in client depends on. When that is full, those with more than 40 KiB are closed first, and then the oldest. |
| may send a TLS handshake | of 16 KiB |
| may send frames to the peer port | of 16 KiB, until it has a link |
| may send Kafka requests | of 1 KiB, or 8 KiB for a token, a few dozen at most, with one attempt at a password |
| may send an HTTP request | whose body is not read |
| may pipeline HTTP requests | at 4,000 a second, for all such connections together |
| has its TLS records decoded | in turns of half a millisecond for all such connections together, with as long a rest between them. Those that have used little go first. The peer port has turns of its own. |

Handshakes, password hashing and the checks of tokens run on their own threads, on up to half the cores.

# Scripts of earlier bugs, run on 0.6.0

Testers wrote a script for each bug that they showed on real processes: 317 cases from before 0.5.0, and 19 from 0.5.0. A model ran them again, and read each verdict.

**They found no loss, and two regressions.** [DE1](bugs/de1-returning-subscriber-kills-nodes.md) is fixed. [W7](bugs/w7-broken-partitions-look-well.md) is fixed in part, and is a known issue.

| commit | cases | pass | show a bug | no verdict |
|---|---|---|---|---|
| e235e61b1 | all 317, first try | 280 | 10 | 27 |
| e235e61b1 and 08a57407f | the same, after the adaptations and reruns below | 311 | 3: J37, LE18, LE20 | 3: L5, RE1, RE2 |
| c4d305972 and ff30b2a45, version 0.6.0 | 129 of the 317, each by its last run | 123 | 3: J37, LE20, W7 | 3: L5, KA8, X7 |
| 08a57407f, and again ff30b2a45 | the 19 of 0.5.0 | 19 | 0 | 0 |

**The other 188 did not run on the last commits.** The 129 include every case that had not passed, except RE1 and RE2, and some of those that later changes touch: the bucket, MQTT's sessions, the store and sick nodes.

Up to 16 cases shared ten cores of a machine whose load was 100 to 240, so this says little about time. To save CPU, nodes had the cache of `keelson train`, and in most runs of the 317 only the JVM's quick compiler.

## What shows a bug

| case | what is known |
|---|---|
| W7 | A regression: beside a spare, Kafka's Metadata named a leader for a partition that had none. With the fix it passed once and failed once. |
| DE1 | A regression: a returning session held a shard for 8 s, and 90 other clients were closed. That run had the quick compiler, and 0.5.0's, which passed, had both. With the fix it passed twice, and once broke off before its fault. |
| J37 | The open bug, as in 0.5.0. |
| LE20 | [A stated limit](bugs/le20-recovery-keeps-older-retained.md) now: a retained message that a recovery gave up is not retained again. |
| LE18 | One of 160 clients was told that it had lost its session, and its will was sent. That is how the race that 39c5673e0 fixes shows, but it was not traced. It passed on c4d305972. |

## What cannot reach its fault

| case | why |
|---|---|
| L5, with a blank file of the log | The start did not read that file, after a stop or after a kill. |
| RE1 and RE2, with `stream restore` | They need a restore that loses messages, and it now has them all. Their forms with a recovery pass. |

## What was adapted

| cases | why | what they do now |
|---|---|---|
| all | A change that deletes needs `If-Match`. | They send `*`, so a late one is still tested. |
| BU1, BU2, BU3, BU12, J2, L19 | They looked for bytes in files that are now packed. | They unpack them. L19 reads its set-aside files with `keelson recover --read`, and the returned stream too. |
| L12, LE6, PU3, and eleven that would not have noticed | Their filler compressed. | It is random. |
| OP3, OP5, OP5b, OP6, LE20 | `recover --append` is gone. | It must be refused with a pointer to the guide, and change no stream. OP3 and LE20 then publish again as the guide says. |
| N51 | A returning stream no longer takes its name back. | All 100 messages must be in `t.displaced`, and the status must say so. |
| OP12 | A session cannot resume while a recovery lacks MQTT's state. | The other client starts clean. |
| OP15 | Level 4 is refused. | It checks that, and runs at level 6. Its status then has one notice, and not four, so it is weaker. |
| L18 | The previous release is 0.5.0. | It raises to level 7. |
| LE11, and the raised retention | The controller has five replicas. | They have seven and eight nodes. On five, LE11's recovery asked for a second plan, for two partitions, and then missed its moment. |
| LE16 | The grace is one period, and a late restore gets 409. | It aims at the new end. |
| L5, with the log itself | A start reads ahead. | The second read fails, and not the third. |
| F20 | It passed without using any inodes. | It publishes to every partition. The nodes lived with 64 inodes left. |
| GU7 | A later round was refused for lack of room. | It takes that refusal, if the log has it. |
| X7 | Its set-up stalled starved nodes. | It pauses between its creations. |
| PU12 | It lacked an old MinIO. | It has one of 2024. |

## What depends on free cores

These failed in their set-up on starved cores, and passed on freer ones. None showed a wrong answer.

| case | when starved | passed on |
|---|---|---|
| L1 | A failover took over 1 s, four times. | ff30b2a45 |
| X7 | A node stood still for up to 1.9 s while streams with very long settings were created, and closed the connection, three times. **A fourth run broke off on fairly free cores.** Not traced. It gave no verdict on 0.5.0 either. | 08a57407f, with control loops that stood still for 1.1 s |
| CO6 | The client made under 720 requests a second, twice. | ff30b2a45 |
| KA1 | 72 and 8 transactions in 260 s, of the 200 that took 83 s on free cores | ff30b2a45 |
| KA8 | 3,000 commits took over 200 s, twice. | 08a57407f |
| L16, with Java | Its first call, in a new JVM, took over 3 s, four times. | ff30b2a45 |
| L9, GU13 | MirrorMaker made no topic in 70 s; a publish found no majority in time. | ff30b2a45 |
| L5, L7 | A node took over 30 s to listen. L5 then said that the cluster stayed down, with all messages kept. | ff30b2a45 |
| OP5b | A spare came first, so the recovery lost nothing. | ff30b2a45 |
| L14 | A stopped node had no segment to damage. Not traced. | ff30b2a45 |

Some passes are weak. In three slow runs of L3 the node did not notice the zeroed sector, and lost nothing, probably since it had flushed it. On free cores it noticed, as 0.5.0 does.
F19 had time for 8 of its 50 restarts. DE2 served 2,314 of its 3,000 devices in time. In one run of F11 the stalling node led again at four stalls of nine.

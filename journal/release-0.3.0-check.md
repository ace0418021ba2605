# The outside check of 0.3.0

This page lists the 99 promises of that time, and what *the outside check* found of each. [The present list](promises.md) has no ids.
The check is not in this repository, and was run by models that wrote none of the code.

It runs three or five real nodes, each on an ext4 volume of its own, so that a power cut drops what was not fsynced. A reboot also loses the high-water mark.
Stock and hand-made clients work through every node, give requests up, and retry elsewhere. All that they send and hear is recorded, and then held against the rows below.

The faults are kills, reboots, power cuts, pauses, stuck threads, cuts and lost packets; slow, frozen, full and failing disks; flipped bits and jumps of clocks;
power cuts that keep some unsynced pages, and faults during a start; wiped, rolled-back and cloned volumes, and zeroed last writes, with the only witness away;
moves, drains, nodes that are added and removed, and recoveries that are arranged so that nothing may be lost.
The check finds all eleven wrongs that are planted in a record.

## The last result

All runs were on 2027-01-06, on a shared machine of 32 cores. Its load was 37 to 140 at 1773065d, and 30 to 285 later.
The verdicts below are those of **2bffc245**, unless a row names another commit. 3568bc74 adds two small fixes, for static members and for forged lengths. One later change restores the length of a scan's first read.

| commit | random runs | on five nodes | faults | acknowledgments | messages read |
|---|---|---|---|---|---|
| 1773065d | 14 | 7 | 242 | 3.4 million | 29.5 million |
| 2bffc245 | 19 | 9 | 234 | 4.1 million | 35.1 million |
| 3568bc74 | 4 | 1 | 62 | 1.1 million | 9.9 million |

Three runs repeated the seed of one that had failed. The runs include upgrades from f0c347c, secured clusters, messages of 8 MB, streams of one to five replicas, and 2,000 partitions. Scripted cases of fixed bugs ran once each: 22 at 1773065d, and 34 at 2bffc245. All passed.
**In the random runs no saved message was lost, moved or doubled.** These promises were broken, in them or beside them:

- **[L15](bugs/l15-cut-off-majority.md) loses messages,** in a scripted case at 1773065d and 2bffc245. A majority that was given up, but only cut off, acknowledged 20 messages, and none is in the stream.
- **[N68](bugs/n68-reader-resumes-in-a-namesake.md) skips messages (H6, H7).** In a stream that was made again, a reader that resumed got 50 of 150, in both scripted tries.
- **A commit took an offset back (G6b, G24),** once. Its client had stopped waiting, but left the connection open, and sent a later commit on another. Both were acknowledged, in the other order.
  A node knows that a request was given up only by the end of its connection, as in [L16](bugs/l16-late-commands.md), but this takes no proxy. A script shows it in 6 of 6 tries, also at 1773065d, and in none if the connection is closed.
- **B6 is broken on purpose.** If one machine reboots while a second is away, a healthy majority takes no writes until that one returns or is given up. That is [the cost of L2's fix](bugs/l2-old-disk-votes.md).
- **Three runs failed on G10b,** with gaps in the writes of 11, 12 and 18 s, at loads of about 200 or more. Three others had gaps of 2.6 to 7.4 s, and one had 2.4 s at 1773065d.
  In the failed runs every node often stood still, for up to a second or more. So a lack of CPU is likely, and not proved. Two of the three had one seed, which gave 1.4 s in a shorter run as the load fell to 34.
- **B6's and B9's 20 ms were missed** at a load near 200, with a p99 of 21 to 696 ms. It was 4 s before any fault. At 3568bc74 and a load under 90, every timed row held.
- **Stalled readers cost the others time (H9).** Beside 600 of them at 1773065d, the p99 went from 11 to 163 ms, and two of ten probes took 6 and 7 s. Nobody failed.
  Beside 300 at 2bffc245 and a load near 70, it went from 36 ms to 468 and 19 ms, in two rounds.

The check found three bugs at 1773065d, whose scripts pass at 2bffc245: [N55](bugs/n55-search-by-time-ends-at-a-gap.md) (K4, G26), [N56](bugs/n56-saved-retry-refused.md) (G21, H5) and [N57](bugs/n57-read-ahead-outlives-a-right.md) (S4, K4).

*Timed* means five nodes on that machine, under a light load, with data in memory and 2 ms added to each fsync. *Once* means a scripted case, and no random faults.

**Not run:** B11, which needs a fleet; G21's day and K10's seven days; O14's unit, image and memory limit. Of the open bugs, only L15, N61 and N68 were tried, and N61 did not show in its one try.
Three runs ended while they were set up: two creations were told to ask again, and one timed out. The last was a case of [F1](bugs/f1-no-room-to-start.md), which passed at 1773065d.

**What the check lets pass.** Only a gap in the writes of over 10 s fails it, and none is judged while two nodes are impaired, so the wait after a reboot never does.
It excuses the duplicates of a Java producer that lets batches expire, once that client has renumbered them. Its random recoveries lose nothing, and it resumes cleanup after them, as the guide says.
On five nodes, a partition of three replicas that loses its majority is judged only by what is lost later. No wrong was planted in the models of large messages, of 2,000 partitions, or of settings and deletions.

**"Held" does not mean that a promise is always kept.** A row with an entry under *open bugs* is broken by a known issue, mostly in a case that the check does not provoke.
[The list of bugs](bugs/README.md) leads to their pages, and the [known issues](../README.md#known-issues) name their tests.

## The first promises

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| B1 | A publish is acknowledged only once a majority has fsynced it. | power cuts with slow fsyncs; no answer sooner than an fsync; a lone survivor; as B7 | held under random faults; **broken** by L15 | L13, L15 |
| B2 | An acknowledged message outlives the crash, restart or isolation of any minority. | every acknowledgment against a last read of each replica | held | L2 |
| B3 | No offset ever shows two messages. | all acknowledgments and reads, and their order in real time | held | L15, L2, W13 |
| B4 | A consumer sees only saved messages, in order, with no gap. | every read, byte for byte | held | L18, W13, N68 |
| B5 | A retry with the same producer and number is stored once, through any node. | retries, replays and races; G21 | held | W1, N42, N49, N56, W9 |
| B6 | With a healthy majority, p99 stays under 20 ms while the third disk takes 2 s for an fsync. | timed | at 3568bc74, p99 10 ms slow, 8 ms frozen; **missed** on a starved machine, and **broken** after a reboot | F12 |
| B7 | With no healthy majority nothing is acknowledged. | all nodes but one frozen, paused or dead; two replicas left of five or four, after others were emptied | held under random faults; **broken** by L15 | L13, L15 |
| B8 | A slow disk causes no election, however many partitions it has. | timed, with 1,000 partitions | held |  |
| B9 | A follower that lags neither fills its leader's memory nor slows live traffic as it catches up. | timed, at a light load; G11 | at 3568bc74, p99 8 ms; **missed** on a starved machine |  |
| B10 | A leader whose disk turns slow hands over unnoticed, and leaders do not flap. | timed | held | F12 |
| B11 | 120 nodes carry 350,000 messages a second at a p99 under 20 ms. | it needs a fleet | **not run** |  |
| B12 | A kill, pause, cut or restart may cost time, but never a right answer. | all the other rows | held under random faults; **broken** by L15 | L13, L15, L16, N42, W6, N49, N68 |
| B13 | A node with an old or empty disk catches up before it votes or answers. | wipes; rollbacks, zeroed writes and clones with the witness away | held | L2 |

## [Guarantees](../docs/guarantees.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| G1 | A saved message survives crashes, pauses, cuts and a power cut of every node, whatever `acks` said. | as B2 | held | L18, L2, L13, L15, N51 |
| G2a | A message keeps its offset and its bytes until retention or compaction takes it. | as B4 | held | L18, L10, N25, N26, N51 |
| G2b | Compaction keeps each key's latest value, and revives no deleted key. | a model of a compacted stream; once, a million keys | held; the million keys at 1773065d |  |
| G2c | A reader that finishes within `delete.retention.ms` sees every deletion. | tables built throughout; the age of each missing tombstone | held |  |
| G2d | A partition's first offset never goes back. | first offsets in real time; DeleteRecords | held |  |
| G2e | After a change of settings is answered, nothing more falls due by the old ones. | a retention that is lowered and raised; changes of `cleanup.policy` | held | N25 |
| G3a | A producer's messages are stored once each, in its order. | as B5 | held | W1, N49, N56, W9 |
| G3b | "Duplicate" is said only of what is saved. | each against the log; streams that are made again | held | N42, N56 |
| G4 | A refused attempt is never stored. | each attempt has bytes of its own | held |  |
| G5 | With no healthy majority a publish waits or is refused. | as B7 | held under random faults; **broken** by L15 | L13, L15 |
| G6a | An end offset is beyond all that was acknowledged before it was asked for. | ListOffsets and three ways over HTTP, at paused nodes too | held |  |
| G6b | A group's offset is never stale or lost. | commits that rise; commits, resets and deletions that go back | held, except as for G24 | L16 |
| G7 | An empty, old or damaged disk catches up with no operator, on seeds and the controller too. | as B13, and flipped bits | held | L2 |
| G8a | Damage is never served, and is repaired from another replica. | flipped bits; running nodes' segments zeroed, shifted, cut short or deleted | held | L14 |
| G8b | Unusable files, and messages that a recovery gives up, are set aside. | once | held |  |
| G8c | A failed write or fsync stops the node, except that a write to a full disk [waits](bugs/n43-last-byte-stops-a-node.md). | errors injected into the log's calls; as G15 | held |  |
| G9 | One slow or frozen disk costs no error, no election and no long wait. | timed | as B6 | F12 |
| G10a | A dead or cut-off leader is replaced within half a second. | timed | held: 0.36 s at most |  |
| G10b | A partition with a healthy, connected majority takes writes within 2 s, unless G19 makes it wait. | a publisher for each partition and node; only gaps over 10 s count | **broken** on a starved machine: see above | F17, L2, N61, W6 |
| G11 | A node stays within `--memory` and about 250 MB. | peak resident size; no floods | held, with messages of 8 MB too: 563 MiB of 634 at most | F19, N30 |
| G12a | Partitions write, read and elect while the controller is down. | once | held | L2, W6 |
| G12b | A node denies a topic, or lists all topics, only with the controller's word. | lists and lookups at every node | held |  |
| G13 | No jump of a clock breaks a promise or expires anything early. | both clocks jump, by days or years, beside a group's member | held |  |
| G14 | Overload makes producers wait, and a stalled partition does not delay the others. | once: frozen, then slow, majorities; once: 150 MB/s into fsyncs of 400 ms | at 1773065d: held, with the neighbours' p99 at 14 ms or less | F17, W3 |
| G15 | Full disks refuse publishes, go on serving reads, and resume when there is room. | one, most or all disks full, with crashes, and to the last byte | held |  |
| G16 | Once a deletion is answered as done, no node acts for that stream. | streams deleted and made again, watched at every node | held |  |
| G17 | A sick node gives up its partitions, within 2.5 s if the fault is severe. | timed, for stalls only | held: 2.3 s at most | F17, N24 |
| G18 | A cluster is upgraded while it serves, and a node can go back until the level is raised. | from f0c347c, on three and five nodes, under load and faults; one node back; a raise to level 4 | held | L18, L10, N25, N26 |
| G19 | After a clean start a node takes part within a second. After a reboot its replicas first compare logs, however long that takes. | timed; as B13 | held: 0.58 s at most | L2 |
| G20 | Of two processes with one id, one stops with an error. | clones | held |  |
| G21 | A partition remembers a producer for a day at least, and refuses new ones when it has no room. | as B5; once, the limit; not the day | held | W1, F5 |
| G22 | Retention removes nothing before it is due. | by age and by size | held | N25 |
| G23 | Replicas that a recovery gave up never rejoin with another log, and acknowledge nothing once they know. | stopped nodes that return after a recovery; once, nodes that were only cut off | held for stopped nodes; **broken** by L15 | L13, L15 |
| G24 | A change that its client gave up is never carried out over a later one. | settings, offsets, creations, deletions, passwords and rules | **broken** once, for a commit whose connection was left open | L16, N42 |
| G25 | Only `keelson init` founds a cluster, and emptied seeds rejoin the old one. | two of the three seeds emptied; once, all three of six nodes | held |  |
| G26 | After a recovery no offset that was given up is used again, and readers go on at the first new message. | readers of every kind through recoveries; once with real loss | held | F19, W13 |
| G27 | A file that cannot be read stops a start, and nothing is given up. | once: a read error in the log | held |  |

## [HTTP](../docs/http.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| H1 | Every node serves every stream, in the same order as over Kafka's protocol. | as B3 | held |  |
| H2 | A 200 means saved, at the offset that it gives. | as B2 | held | N42 |
| H3 | A 409 stored nothing, and everything before `expected` is saved. | each against the log | held |  |
| H4 | Only 200, 500 and 504 can have stored anything. | as G4, and refused changes; once, a group's deletions while coordinators move; once, nine errors' format | held |  |
| H5 | A batch skips what is saved already, and stores the rest together or not at all. | overlapping batches | held |  |
| H6 | Following `next` misses and repeats nothing, and each kind of `from` begins where it says. | all kinds; `-N` once; once, in a stream that was made again | held under random faults; **broken** by N68 | W13, N68 |
| H7 | An event stream that resumes with `Last-Event-ID` misses nothing. | readers that change nodes; as H6 | held under random faults; **broken** by N68 | W13, N68 |
| H8 | Creating, changing, growing and deleting do what they answer, and a publish creates no stream. | as G16 and G24; partitions added under a device | held |  |
| H9 | A connection's requests are done in order, and a slow client harms nobody else. | once: 3,000 pipelined requests through a failover; three limits; stalled clients | at 1773065d the order and the limits held; for stalled clients see above |  |
| H10 | What is stored is what was sent, or the publish is refused. | binary keys and values | held |  |

## [Kafka's protocol](../docs/compatibility.md) and [compaction](../docs/compaction.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| K1 | The listed clients and tools work unchanged. | Java and librdkafka producers, Java consumers of both protocols; K14; no other tools | held, as far as checked |  |
| K2 | A producer's error says truly whether the batch is saved, perhaps saved, or not stored. | as G4 | held |  |
| K3 | Faults alone never make a stock idempotent producer hear of a gap, or fail. | Java and librdkafka | held, but for a Java producer that lets batches expire | W9, N49 |
| K4 | A fetch gives only committed messages, and a search by time finds the first at or after it. | as B4; known timestamps; once, time 0 after a recovery, and a replay across a deletion | held |  |
| K5 | Each topic setting is reported back, and is honoured, harmless or refused as listed. | eight settings | held, as far as checked | W6 |
| K6 | First use creates a topic only where allowed, and never one that was refused. Two replicas become three. | once a run, as an administrator | held |  |
| K7 | A commit is acknowledged, or given out, only once a majority has fsynced it. | as G6b, through power cuts | held |  |
| K8 | Any node takes a group's requests, and the generation outlives a move of the coordinator. | a member's heartbeats through every node | held |  |
| K9 | A partition has one owner at a time, and one who is no member cannot commit. | no group skips a message; stale and static members that commit, in both protocols | held, as far as checked | N65 |
| K10 | Offsets last seven days, and go with their topic. | as G16 and G13; not the seven days | held, as far as checked | N51 |
| K11 | A request beyond a limit is refused, and harms nobody else. | large, corrupt and keyless batches | held, as far as checked |  |
| K12 | Compaction keeps offsets and order, spares young messages, and refuses keyless ones. | as G2b, with a lag too | held |  |
| K13 | A compaction that is due happens, and tombstones go. | seen in the random runs; timed once | held |  |
| K14 | MirrorMaker 2 moves messages, settings and offsets. | once: 36,000 messages, a retention and four groups' offsets, through kills and pauses | held | L9, N15, N34 |
| K15 | A replica that is down or behind is not called in sync. | Metadata while a node is dead | held |  |

## [Operations](../docs/operations.md) and [storage](../docs/storage.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| O1 | A node survives bad input and every fault but a failed disk or a duplicate id. | exits and errors in logs; damaged requests at all three ports | held | F19 |
| O2 | When faults end, the cluster becomes healthy by itself. | within two minutes | held |  |
| O3 | The status and the probes tell the truth. | never healthy with a dead node; probes with a frozen disk | held, as far as checked |  |
| O4 | SIGTERM ends a node within 12 s. | each restart; all nodes at once | held: 3.5 s at most for one node |  |
| O5 | Adding, draining, removing and moving lose nothing, and finish. | reassignments among one to five replicas; drains; nodes that are added and removed | held, as far as checked |  |
| O6 | With three racks, no two replicas of a partition share one. | first placement; once, after a rebuild and the node's return | held |  |
| O7 | `recover` changes nothing until confirmed, keeps the best log, and states the loss truly. | recoveries under load that may lose nothing, and `--resume-cleanup` after them; once with real loss | held | L10, L14, W13, N25, N26, N51, N54 |
| O8 | A follower never replaces a committed entry. | each replica leads in turn, and is read whole | held |  |
| O9 | A group with members is not reset or deleted, and a command that deletes asks first. | tried throughout; one command | held |  |
| O10 | Partitions beyond the nodes' room are refused, and the admitted number fits. | the refusal; once, as many as are admitted | held: 6,000 were admitted, and fitted in 389 MiB of 506 |  |
| O11 | A node with a stuck thread withdraws, and returns by itself. | a shard's or the control thread stopped; judged by G6a and G10b | held |  |
| O12 | A start tells a tear from damage, and takes a damaged or copied folder for a new disk. | as G7 | held | L2 |
| O13 | Each release reads older folders, and changes nothing in one that is too new. | f0c347c started again after the raise; no race with a raise | held, as far as checked |  |
| O14 | The archive, the unit, the image and the manifests start as written. | once: secured and plain nodes from the archive; the manifests only rendered; not the unit, the image or a memory limit | held for the archive; the manifests at 1773065d |  |

## [Security](../docs/security.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| S1 | A secured node speaks nothing in the clear, and an unsecured one stays on loopback. | all three ports; loopback once | held |  |
| S2 | Only the probes and the API's description need no password. | fourteen routes, with none or a wrong one | held |  |
| S3 | What no rule allows is refused. | twelve routes and one Kafka call; once, a denial beside a grant of `*` | held | W6 |
| S4 | A revocation that is answered as done holds on every node, on open connections and after a restart. | passwords, users and rules, tried at every node; once, a replay | held | L16 |
| S5 | No user can disturb another's producer. | two users with one `Producer-Id` | held |  |
| S6 | Only a node's certificate opens a peer link, and certificates are renewed without a restart. | once: no certificate, a foreign one, and a renewal | held |  |
| S7 | No password is logged or audited. | a search of the logs and the audit log | held |  |
| S8 | Quotas hold over both protocols and new connections. | the publish rate, once | held, as far as checked |  |
| S9 | No client can exhaust a node or stall the others. | once: the administrators' room, and three floods before signing in; H9 | the room held, and no node died; the 10 ms could not be judged |  |
| S10 | The audit log has each change exactly once. | creations and deletions, counted | held |  |

## With returned streams and the front door

Ten recorded runs on three and five nodes had 175 faults, and included rolling upgrades from 0.3.0 and a migration from level 2. The last two, on 6a715e22, had 691,000 acknowledgments.
None lost, moved or doubled a saved message. One failed: on saturated cores, the status stayed degraded for two minutes, since publishes really waited.
The recording device had changed its body with each retry, which is [now refused](bugs/g1-reused-number.md), so it was made to send the same bytes. It can then no longer tell which of two attempts was stored.

Scripts of ordinary use found two losses in [returned streams](returned-streams.md), both fixed, and what [dating requests](late-requests-dated.md) costs. Two of those costs remain.
An HTTP program with a pool of two connections gets 503 on every second cut of a retention. Two consumers that take turns at committing one partition, with no retries, fail every second commit.

# Every promise, and the outside check

This page lists 99 promises, and what *the outside check* last found of each. The ids are stable: add rows, and never renumber.
The check is not in this repository, and was run by someone who wrote none of the code.

It runs three or five real nodes, each on an ext4 volume of its own, so that a power cut drops what was not fsynced. A reboot also loses the high-water mark.
Stock and hand-made clients work through every node, give requests up, and retry elsewhere. All that they send and hear is recorded, and then held against the rows below.

The faults are kills, reboots, power cuts, pauses, stuck threads, cuts and lost packets; slow, frozen, full and failing disks; flipped bits and jumps of clocks;
wiped, rolled-back and cloned volumes, and zeroed last writes, with the only witness away; moves, drains, and recoveries that are arranged so that nothing may be lost.
The check finds eleven wrongs that are planted in a record, and 38 kinds of violation in one run of f0c347c. At 88ad6d97 it finds [N12](bug-n12-two-disks-of-five.md), and the same seed passes at 8af307fb.

## The last result

All runs were on 2027-01-06, each with a seed of its own, while the fixes were still being made. Eleven were on five nodes. Three were secured, with the operators' clients only.
Four began with an upgrade, two from f0c347c and two from 88ad6d97, the last of them at c0638f2f. Two used an exact model of unusual streams, with messages of up to 8 MB, and one had only streams of four and five replicas.
Four used the audit's own, narrower check, unchanged.

| commits | runs | faults | acknowledgments | messages read |
|---|---|---|---|---|
| 7682d8a1 to 0041c279 | 17 | 340 | 5.8 million | 55.6 million |
| **85c24436**: every client, and faults drawn from the whole mix, on three and five nodes | 2 | 39 | 0.8 million | 7.4 million |
| **385a939a**, the last: one secured run and one of the audit's check, on three nodes | 2 | 29 | 0.2 million | 2.7 million |
| in all | 21 | 408 | 6.9 million | 65.8 million |

They also checked 837,000 end offsets, 284,000 groups' offsets and settings, and 1,924 streams that were deleted and made again, through 14 recoveries.
**In these runs no saved message was lost, moved or doubled, and no offset, setting, deletion or revocation was stale.** These things were found, in them or beside them:

- **H4 was broken,** at 85c24436. A group's deletion over HTTP was refused, and yet carried out. In a scripted case at 385a939a, 9 of 6,892 deletions were answered 404 in this way
  while coordinators were handed over, and none of 7,195 while they were not. Probably the request is sent again to the next coordinator, which finds the group gone. 88ad6d97 does the same, and it was not fixed at 385a939a.
- **[L15](bug-l15-cut-off-majority.md) loses messages,** in a scripted case at 85e21669. A majority that was given up, but only cut off, acknowledged 20 messages, and none is in the stream.
- **G11 was broken in both runs with messages of 8 MB,** at 8af307fb and 37e04457: 662 and 667 MiB, where 634 are allowed. That is [N30](bug-n30-large-messages-pass-the-memory.md).
- **B6 is broken on purpose, and so is G10b as it used to read.** If one machine reboots while a second is away, a healthy majority takes no writes until that one returns or is given up. That is [the cost of L2's fix](bug-l2-old-disk-votes.md).
- **G10b's 2 s was exceeded in seven runs,** with gaps of up to 4.3 s, each just after a start, on a machine whose load was often three times its cores.
  By the nodes' logs, the longest was the cost of L2's fix: a rebooted node waited for one that was restarting. In the next two, nodes that had just started stood still for 0.2 to 0.6 s again and again, so a lack of CPU is likely and not proved.
  The simulator shows no avoidable wait. In 140 runs of seven orders of kills, reboots and starts, writes went on within 0.6 s of the last start, or within 1.1 s if a third node stayed away, since a node gives its peers a second to call.
  With four such standstills added it took up to 2.0 s.
- A librdkafka producer was told of a false gap once, early in an upgrade, by a node that still ran f0c347c. That is the old [W9](bug-w9-librdkafka-dies.md).

Eight earlier runs at 88ad6d97, with 174 faults and 3.2 million acknowledgments, and the cases beside them, found N12, [N22](bug-n22-large-batches-in-copies.md), N30 and again [N10](bug-n10-clock-jump-ends-sessions.md). Two things from then were not traced, and were not seen or tried again:

- One Java consumer of the consumer protocol died of "Cannot set a new position without a valid current position". It looks like a race in the client.
- Beside 600 stalled HTTP clients nobody failed, but two of ten publishes with a read took 6 and 11 s, and Kafka's publishers had a p99 of 408 ms. The machine was overloaded. One cause has since been [found and fixed](bug-n44-pages-for-clients-that-read-nothing.md).

The cases that first showed N14, N16 to N18, N20, N22, N23, N25 and N26 were each run once more, at 8af307fb or 85e21669, and passed.

*Timed* rows were measured in one run at c0638f2f: five nodes on one shared machine, 300 publishes a second, and data in memory with 2 ms added to each fsync.
*Once* means a scripted case, and no random faults. Those ran at 8af307fb or later, unless the row names 88ad6d97.

**Not checked at all:** B11.

**What the check lets pass.** Only a gap in the writes of over 10 s fails it, and none is judged while two nodes are impaired, so the wait after a reboot never does.
It excuses the duplicates of a Java producer that lets batches expire, once that client has renumbered them. Its random recoveries lose nothing.

**"Held" does not mean that a promise is always kept.** A row with an entry under *open bugs* is broken by a known issue, mostly in a case that the check does not provoke.
[The list of bugs](bugs.md) leads to their pages, and the README's [known issues](../README.md#known-issues) name their tests.

## The first promises

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| B1 | A publish is acknowledged only once a majority has fsynced it. | power cuts with slow fsyncs; no answer sooner than an fsync; a lone survivor; as B7 | held under random faults; **broken** by L15 | L13, L15 |
| B2 | An acknowledged message outlives the crash, restart or isolation of any minority. | every acknowledgment against a last read of each replica | held | L2 |
| B3 | No offset ever shows two messages. | all acknowledgments and reads, and their order in real time | held | L15, L2, W13 |
| B4 | A consumer sees only saved messages, in order, with no gap. | every read, byte for byte | held | L18, W13 |
| B5 | A retry with the same producer and number is stored once, through any node. | retries, replays and races; up to 135,000 producers a run | held | W1 |
| B6 | With a healthy majority, p99 stays under 20 ms while the third disk takes 2 s for an fsync. | timed | p99 9 ms; **broken** after a reboot: see above | F12 |
| B7 | With no healthy majority nothing is acknowledged. | all nodes but one frozen, paused or dead; two replicas left of five or four, after others were emptied | held under random faults; **broken** by L15 | L13, L15 |
| B8 | A slow disk causes no election, however many partitions it has. | timed, with 1,000 partitions | held |  |
| B9 | A follower that lags neither fills its leader's memory nor slows live traffic as it catches up. | timed, at a light load; G11; once with batches of 8 MB | held: p99 9 ms |  |
| B10 | A leader whose disk turns slow hands over unnoticed, and leaders do not flap. | timed | held | F12 |
| B11 | 120 nodes carry 350,000 messages a second at a p99 under 20 ms. |  | **not checked** |  |
| B12 | A kill, pause, cut or restart may cost time, but never a right answer. | all the other rows | held under random faults; **broken** by L15 | L13, L15, L16 |
| B13 | A node with an old or empty disk catches up before it votes or answers. | wipes; rollbacks, zeroed writes and clones with the witness away | held | L2 |

## [Guarantees](../docs/guarantees.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| G1 | A saved message survives crashes, pauses, cuts and a power cut of every node, whatever `acks` said. | as B2 | held | L18, L2 |
| G2a | A message keeps its offset and its bytes until retention or compaction takes it. | as B4 | held | L18 |
| G2b | Compaction keeps each key's latest value, and revives no deleted key. | a model of a compacted stream | held |  |
| G2c | A reader that finishes within `delete.retention.ms` sees every deletion. | tables built throughout; the age of each missing tombstone | held |  |
| G2d | A partition's first offset never goes back. | first offsets in real time; DeleteRecords | held |  |
| G2e | After a change of settings is answered, nothing more falls due by the old ones. | a retention that is lowered and raised; changes of `cleanup.policy` | held | N25 |
| G3a | A producer's messages are stored once each, in its order. | as B5 | held | W1 |
| G3b | "Duplicate" is said only of what is saved. | each against the log; streams that are made again | held |  |
| G4 | A refused attempt is never stored. | each attempt has bytes of its own | held |  |
| G5 | With no healthy majority a publish waits or is refused. | as B7 | held under random faults; **broken** by L15 | L13, L15 |
| G6a | An end offset is beyond all that was acknowledged before it was asked for. | ListOffsets and three ways over HTTP, at paused nodes too | held |  |
| G6b | A group's offset is never stale or lost. | commits that rise; commits, resets and deletions that go back | held | L16 |
| G7 | An empty, old or damaged disk catches up with no operator, on seeds and the controller too. | as B13, and flipped bits | held | L2 |
| G8a | Damage is never served, and is repaired from another replica. | flipped bits | held | L14 |
| G8b | Unusable files, and messages that a recovery gives up, are set aside. | once | held |  |
| G8c | A failed write or fsync stops the node, except that a write to a full disk [waits](bug-n43-last-byte-stops-a-node.md). | errors injected into the log's calls | held |  |
| G9 | One slow or frozen disk costs no error, no election and no long wait. | timed | held: p99 9 ms, slow or frozen | F12 |
| G10a | A dead or cut-off leader is replaced within half a second. | timed | held: 0.34 s at most |  |
| G10b | A partition with a healthy, connected majority takes writes within 2 s, unless G19 makes it wait. | a publisher for each partition and node; only gaps over 10 s count | no gap over 10 s; the longest was 4.3 s | F17 |
| G11 | A node stays within `--memory` and about 250 MB. | peak resident size; no floods | **broken** by messages of 8 MB: 667 MiB of 634; else 591 at most | F19, F5, N30 |
| G12a | Partitions write, read and elect while the controller is down. | once | held |  |
| G12b | A node denies a topic, or lists all topics, only with the controller's word. | lists and lookups at every node | held |  |
| G13 | No jump of a clock breaks a promise or expires anything early. | both clocks jump, by days or years, beside a group's member | held |  |
| G14 | Overload makes producers wait, and a stalled partition does not delay the others. | once: 100 connections into frozen, then slow, majorities; no general overload | at 88ad6d97: held, with the neighbours' p99 at 13 ms | F17 |
| G15 | Full disks refuse publishes, go on serving reads, and resume when there is room. | one, most or all disks full, with crashes | held |  |
| G16 | Once a deletion is answered as done, no node acts for that stream. | streams deleted and made again, watched at every node | held |  |
| G17 | A sick node gives up its partitions, within 2.5 s if the fault is severe. | timed, for stalls only | held: 1.2 s | F17 |
| G18 | A cluster is upgraded while it serves, and a node can go back until the level is raised. | from f0c347c and 88ad6d97, on three and five nodes, under load and faults; one node back; a raise to level 4 | held | L18, L2, L10, N26 |
| G19 | After a clean start a node takes part within a second. After a reboot its replicas first compare logs, however long that takes. | timed; as B13 | held: 0.1 s | L2 |
| G20 | Of two processes with one id, one stops with an error. | empty twins, and clones | held |  |
| G21 | A partition remembers a producer for a day at least, and refuses new ones when it has no room. | as B5; neither the day nor the limit is reached | held, as far as checked | F5, W1 |
| G22 | Retention removes nothing before it is due. | by age and by size | held | N25 |
| G23 | Replicas that a recovery gave up never rejoin with another log, and acknowledge nothing once they know. | stopped nodes that return after a recovery; once, nodes that were only cut off | held for stopped nodes; **broken** by L15 | L13, L15 |
| G24 | A change that its client gave up is never carried out over a later one. | settings, offsets, creations, deletions, passwords and rules | held | L16 |
| G25 | Only `keelson init` founds a cluster, and emptied seeds rejoin the old one. | two of the three seeds emptied, never all | held, as far as checked |  |
| G26 | After a recovery no offset that was given up is used again, and readers go on at the first new message. | readers of every kind through recoveries; once with real loss | held | F19, W13 |
| G27 | A file that cannot be read stops a start, and nothing is given up. | a read error in the log | held |  |

## [HTTP](../docs/http.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| H1 | Every node serves every stream, in the same order as over Kafka's protocol. | as B3 | held |  |
| H2 | A 200 means saved, at the offset that it gives. | as B2 | held |  |
| H3 | A 409 stored nothing, and everything before `expected` is saved. | each against the log | held |  |
| H4 | Only 200, 500 and 504 can have stored anything. | as G4, and refused changes; not the errors' format | held for publishes; **broken** for a group's deletion: see above | N31 |
| H5 | A batch skips what is saved already, and stores the rest together or not at all. | overlapping batches | held |  |
| H6 | Following `next` misses and repeats nothing, and each kind of `from` begins where it says. | all but `-N` | held | W13 |
| H7 | An event stream that resumes with `Last-Event-ID` misses nothing. | readers that change nodes | held | W13 |
| H8 | Creating, changing, growing and deleting do what they answer, and a publish creates no stream. | as G16 and G24; partitions added under a device | held |  |
| H9 | A connection's requests are done in order, and a slow client harms nobody else. | once: 3,000 pipelined requests through a failover; three limits; 600 stalled clients | at 88ad6d97: the order held; see above for the stalled clients |  |
| H10 | What is stored is what was sent, or the publish is refused. | binary keys and values | held |  |

## [Kafka's protocol](../docs/compatibility.md) and [compaction](../docs/compaction.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| K1 | The listed clients and tools work unchanged. | Java and librdkafka producers, Java consumers of both protocols; no tools | held, as far as checked; see above for one consumer |  |
| K2 | A producer's error says truly whether the batch is saved, perhaps saved, or not stored. | as G4 | held |  |
| K3 | Faults alone never make a stock idempotent producer hear of a gap, or fail. | Java and librdkafka | held, but at a node that still ran f0c347c | W9 |
| K4 | A fetch gives only committed messages, and a search by time finds the first at or after it. | as B4; known timestamps | held |  |
| K5 | Each topic setting is reported back, and is honoured, harmless or refused as listed. | eight settings | held, as far as checked |  |
| K6 | First use creates a topic only where allowed, and never one that was refused. Two replicas become three. | once a run, as an administrator | held |  |
| K7 | A commit is acknowledged, or given out, only once a majority has fsynced it. | as G6b, through power cuts | held |  |
| K8 | Any node takes a group's requests, and the generation outlives a move of the coordinator. | a member's heartbeats through every node | held |  |
| K9 | A partition has one owner at a time, and one who is no member cannot commit. | no group skips a message; a stranger's commits; once, a removed member's | held, as far as checked |  |
| K10 | Offsets last seven days, and go with their topic. | as G16 and G13; not the seven days | held, as far as checked |  |
| K11 | A request beyond a limit is refused, and harms nobody else. | large, corrupt and keyless batches | held, as far as checked |  |
| K12 | Compaction keeps offsets and order, spares young messages, and refuses keyless ones. | as G2b, with a lag too | held |  |
| K13 | A compaction that is due happens, and tombstones go. | seen in every run; not timed | held, as far as checked |  |
| K14 | MirrorMaker 2 moves messages, settings and offsets. | once: 40,000 messages and the settings, from a real Kafka; no groups' offsets | at 88ad6d97: held, as far as checked; N13, N15 and N21 were found beside it | L9, N15 |
| K15 | A replica that is down or behind is not called in sync. | Metadata while a node is dead | held |  |

## [Operations](../docs/operations.md) and [storage](../docs/storage.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| O1 | A node survives bad input and every fault but a failed disk or a duplicate id. | exits and errors in logs; damaged requests at all three ports | held | F19, F5 |
| O2 | When faults end, the cluster becomes healthy by itself. | within two minutes | held |  |
| O3 | The status and the probes tell the truth. | never healthy with a dead node; probes with a frozen disk | held, as far as checked |  |
| O4 | SIGTERM ends a node within 12 s. | each restart | held: 3.0 s at most |  |
| O5 | Adding, draining, removing and moving lose nothing, and finish. | reassignments among three to five replicas, and drains that are undone; no node added or removed | held, as far as checked |  |
| O6 | With three racks, no two replicas of a partition share one. | first placement only | held, as far as checked |  |
| O7 | `recover` changes nothing until confirmed, keeps the best log, and states the loss truly. | recoveries under load that may lose nothing; once with real loss | held | L10, L14, W13, N25, N27, N26 |
| O8 | A follower never replaces a committed entry. | each replica leads in turn, and is read whole | held |  |
| O9 | A group with members is not reset or deleted, and a command that deletes asks first. | tried throughout; one command | held |  |
| O10 | Partitions beyond the nodes' room are refused, and the admitted number fits. | the refusal only | held, as far as checked |  |
| O11 | A node with a stuck thread withdraws, and returns by itself. | a shard's or the control thread stopped; judged by G6a and G10b | held |  |
| O12 | A start tells a tear from damage, and takes a damaged or copied folder for a new disk. | as G7 | held | L2 |
| O13 | Each release reads older folders, and changes nothing in one that is too new. | f0c347c and 88ad6d97, each started again after the raise; no race with a raise | held, as far as checked |  |
| O14 | The archive, the unit, the image and the manifests start as written. | once: five nodes from the archive; the unit only parsed; no image or manifests | at 88ad6d97: held, as far as checked |  |

## [Security](../docs/security.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| S1 | A secured node speaks nothing in the clear, and an unsecured one stays on loopback. | all three ports; once | held |  |
| S2 | Only the probes and the API's description need no password. | fourteen routes, with none or a wrong one | held |  |
| S3 | What no rule allows is refused. | twelve routes and one Kafka call; no denials | held, as far as checked |  |
| S4 | A revocation that is answered as done holds on every node, on open connections and after a restart. | passwords, users and rules, tried at every node | held | L16 |
| S5 | No user can disturb another's producer. | two users with one `Producer-Id` | held |  |
| S6 | Only a node's certificate opens a peer link, and certificates are renewed without a restart. | no certificate, and a foreign one; no renewal | held, as far as checked |  |
| S7 | No password is logged or audited. | a search of the logs and the audit log | held |  |
| S8 | Quotas hold over both protocols and new connections. | the publish rate, once | held, as far as checked |  |
| S9 | No client can exhaust a node or stall the others. | once: eight clients flood Metadata and the status, without security | at 88ad6d97: held, as far as checked: p99 9 ms |  |
| S10 | The audit log has each change exactly once. | creations and deletions, counted | held | N2 |

# Every promise, and the outside check

This page lists 99 promises, and what *the outside check* last found of each. The ids are stable: add rows, and never renumber.
The check is not in this repository, and was run by people who wrote none of the code.

It runs three or five real nodes, each on an ext4 volume of its own, so that a power cut drops what was not fsynced. A reboot also loses the high-water mark.
Stock and hand-made clients work through every node, give requests up, and retry elsewhere. All that they send and hear is recorded, and then held against the rows below.

The faults are kills, reboots, power cuts, pauses, stuck threads, cuts and lost packets; slow, frozen, full and failing disks; flipped bits and jumps of clocks;
power cuts that keep some unsynced pages, and faults during a start; wiped, rolled-back and cloned volumes, and zeroed last writes, with the only witness away;
moves, drains, nodes that are added and removed, and recoveries that are arranged so that nothing may be lost.
The check finds all eleven wrongs that are planted in a record.

## The last result

All runs were on 2027-01-06, each with a seed of its own, while the fixes were still being made. Twelve were on five nodes. Three were secured, with the operators' clients only.
Six began with an upgrade, four from f0c347c and two from a0ff3c08. Four used an exact model of unusual streams, with messages of up to 8 MB. Two had only streams of four and five replicas, and one had 2,000 partitions.

| commits | runs | faults | acknowledgments | messages read |
|---|---|---|---|---|
| a0ff3c08 | 12 | 195 | 3.2 million | 28.1 million |
| 04adcf65, bb89875d, 25315c1d and 6d2f3550 | 10 | 161 | 2.6 million | 24.1 million |
| 3bfc2b78: three nodes, five nodes, an upgrade from f0c347c and a secured run | 4 | 74 | 1.2 million | 11.0 million |
| in all | 26 | 430 | 7.0 million | 63.1 million |

The last four were repeated with new seeds at **48349695**, and passed: 54 faults and 1.3 million acknowledgments.

The 26 runs also checked 769,000 end offsets, 277,000 groups' offsets and settings, and 2,236 streams that were deleted and made again, through 11 recoveries.
**In these runs no saved message was lost, moved or doubled, and no offset, setting, deletion or revocation was stale.** These promises were broken, in them or beside them:

- **[L15](bug-l15-cut-off-majority.md) loses messages,** in a scripted case at a0ff3c08 and at 25315c1d. A majority that was given up, but only cut off, acknowledged 20 messages, and none is in the stream.
  When that majority was stopped, as the guide demands, it acknowledged none.
- **B6 is broken on purpose.** If one machine reboots while a second is away, a healthy majority takes no writes until that one returns or is given up. That is [the cost of L2's fix](bug-l2-old-disk-votes.md).
- **G10b's 2 s was exceeded in 10 of the 16 runs that measure it,** with gaps of up to 4.8 s, and up to 3.2 s after a0ff3c08. Eight of these ten were just after a start.
  The machine was shared, and its load was up to five times its cores. A lack of CPU is likely and not proved, and the check was not repeated on a quiet machine.
- **G17 was broken,** by what is left of [N24](bug-n24-restart-makes-peers-sick.md). If stalls that all three nodes share begin while one is restarting, both others call themselves sick once it is back.
  That happened in 3 of 3 scripted tries at 25315c1d, and in 0 of 2 with no restart. It showed once in an upgrade at 04adcf65, beside a gap of 2.2 s. It was not tried at a later commit.
- **Stalled readers still cost the others some time (H9).** Beside 300 HTTP clients that never read, the publishers' p99 was between 18 and 259 ms, against 15 ms or less without them, in six rounds at a0ff3c08.
  After the fix of [N44](bug-n44-pages-for-clients-that-read-nothing.md) it went from 9 ms to 26 and 10 ms, in two rounds on a busy machine. Nobody failed.

Three things that showed at a0ff3c08 did not show later:

- [N31](bug-n31-deleted-group-is-not-found.md): 6 of 2,934 deletions of a group were answered 404, and yet carried out. At 25315c1d none of 4,179 was, and ten were answered as unknown.
- [N30](bug-n30-large-messages-pass-the-memory.md): with messages of 8 MB a node took 641 and 661 MiB, where 634 are allowed. At 04adcf65 and 25315c1d it took 533 and 564. The floods that N30 still names were not tried.
- [N43](bug-n43-last-byte-stops-a-node.md): a node stopped three times when another program took its disk's last byte. After the fix none stopped, in six such faults.

At a0ff3c08, 24 scripted cases of known bugs were each run once, and passed. Three of them were run again at 6d2f3550 or 3bfc2b78, and passed.

*Timed* rows were measured in one run at 6d2f3550: five nodes on one shared machine, under a light load, with data in memory and 2 ms added to each fsync.
*Once* means a scripted case, and no random faults. Those last ran at 25315c1d or later, unless the row names a0ff3c08.

**Not shown:** B11, which needs a fleet.

**What the check lets pass.** Only a gap in the writes of over 10 s fails it, and none is judged while two nodes are impaired, so the wait after a reboot never does.
It excuses the duplicates of a Java producer that lets batches expire, once that client has renumbered them. Its random recoveries lose nothing, and it resumes cleanup after them, as the guide says.

**"Held" does not mean that a promise is always kept.** A row with an entry under *open bugs* is broken by a known issue, mostly in a case that the check does not provoke.
[The list of bugs](bugs.md) leads to their pages, and the README's [known issues](../README.md#known-issues) name their tests.

## The first promises

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| B1 | A publish is acknowledged only once a majority has fsynced it. | power cuts with slow fsyncs; no answer sooner than an fsync; a lone survivor; as B7 | held under random faults; **broken** by L15 | L13, L15 |
| B2 | An acknowledged message outlives the crash, restart or isolation of any minority. | every acknowledgment against a last read of each replica | held | L2 |
| B3 | No offset ever shows two messages. | all acknowledgments and reads, and their order in real time | held | L15, L2, W13 |
| B4 | A consumer sees only saved messages, in order, with no gap. | every read, byte for byte | held | L18, W13 |
| B5 | A retry with the same producer and number is stored once, through any node. | retries, replays and races; G21 | held | W1 |
| B6 | With a healthy majority, p99 stays under 20 ms while the third disk takes 2 s for an fsync. | timed | p99 12 ms slow, 9 ms frozen; **broken** after a reboot: see above | F12 |
| B7 | With no healthy majority nothing is acknowledged. | all nodes but one frozen, paused or dead; two replicas left of five or four, after others were emptied | held under random faults; **broken** by L15 | L13, L15 |
| B8 | A slow disk causes no election, however many partitions it has. | timed, with 1,000 partitions | held |  |
| B9 | A follower that lags neither fills its leader's memory nor slows live traffic as it catches up. | timed, at a light load; G11 | held: p99 8 ms |  |
| B10 | A leader whose disk turns slow hands over unnoticed, and leaders do not flap. | timed | held | F12 |
| B11 | 120 nodes carry 350,000 messages a second at a p99 under 20 ms. | once, scaled down: 30,000 publishers, 2,000 streams, five nodes, 8,000 a second, a slow disk and a kill | at a0ff3c08: **not shown**; 400,473 messages were intact, and no time was judged |  |
| B12 | A kill, pause, cut or restart may cost time, but never a right answer. | all the other rows | held under random faults; **broken** by L15 | L13, L15, L16, N42, W6 |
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
| G3b | "Duplicate" is said only of what is saved. | each against the log; streams that are made again | held | N42 |
| G4 | A refused attempt is never stored. | each attempt has bytes of its own | held |  |
| G5 | With no healthy majority a publish waits or is refused. | as B7 | held under random faults; **broken** by L15 | L13, L15 |
| G6a | An end offset is beyond all that was acknowledged before it was asked for. | ListOffsets and three ways over HTTP, at paused nodes too | held |  |
| G6b | A group's offset is never stale or lost. | commits that rise; commits, resets and deletions that go back | held | L16 |
| G7 | An empty, old or damaged disk catches up with no operator, on seeds and the controller too. | as B13, and flipped bits | held | L2 |
| G8a | Damage is never served, and is repaired from another replica. | flipped bits | held | L14 |
| G8b | Unusable files, and messages that a recovery gives up, are set aside. | once | held |  |
| G8c | A failed write or fsync stops the node, except that a write to a full disk [waits](bug-n43-last-byte-stops-a-node.md). | errors injected into the log's calls; as G15 | held |  |
| G9 | One slow or frozen disk costs no error, no election and no long wait. | timed | held: p99 12 ms slow, 9 ms frozen | F12 |
| G10a | A dead or cut-off leader is replaced within half a second. | timed | held: 0.2 s at most |  |
| G10b | A partition with a healthy, connected majority takes writes within 2 s, unless G19 makes it wait. | a publisher for each partition and node; only gaps over 10 s count | no gap over 10 s, but **over 2 s** on a busy machine: see above | F17 |
| G11 | A node stays within `--memory` and about 250 MB. | peak resident size; no floods | held at 04adcf65 and later, with messages of 8 MB too: 573 MiB of 634 at most | F19, N30 |
| G12a | Partitions write, read and elect while the controller is down. | once | held |  |
| G12b | A node denies a topic, or lists all topics, only with the controller's word. | lists and lookups at every node | held |  |
| G13 | No jump of a clock breaks a promise or expires anything early. | both clocks jump, by days or years, beside a group's member | held |  |
| G14 | Overload makes producers wait, and a stalled partition does not delay the others. | once: frozen, then slow, majorities; once: 150 MB/s into fsyncs of 400 ms | at a0ff3c08: held, with the neighbours' p99 at 15 ms or less | F17, W3 |
| G15 | Full disks refuse publishes, go on serving reads, and resume when there is room. | one, most or all disks full, with crashes, and to the last byte | held since the fix of N43: see above |  |
| G16 | Once a deletion is answered as done, no node acts for that stream. | streams deleted and made again, watched at every node | held |  |
| G17 | A sick node gives up its partitions, within 2.5 s if the fault is severe. | timed, for stalls only; stalls that all nodes share, with and without a restart | held: 1.4 s; **broken** if shared stalls begin during a restart: see above | F17, N24 |
| G18 | A cluster is upgraded while it serves, and a node can go back until the level is raised. | from f0c347c and a0ff3c08, on three and five nodes, under load and faults; one node back; from f0c347c, a raise to level 4 | held | L18, L10, N25, N26 |
| G19 | After a clean start a node takes part within a second. After a reboot its replicas first compare logs, however long that takes. | timed; as B13 | held: 0.33 s | L2 |
| G20 | Of two processes with one id, one stops with an error. | empty twins, and clones | held |  |
| G21 | A partition remembers a producer for a day at least, and refuses new ones when it has no room. | as B5; once, the limit; not the day | at a0ff3c08: 200,000 producers were taken and 5,000 refused, and every retry was right after a wipe and a kill of all | W1 |
| G22 | Retention removes nothing before it is due. | by age and by size | held | N25 |
| G23 | Replicas that a recovery gave up never rejoin with another log, and acknowledge nothing once they know. | stopped nodes that return after a recovery; once, nodes that were only cut off | held for stopped nodes; **broken** by L15 | L13, L15 |
| G24 | A change that its client gave up is never carried out over a later one. | settings, offsets, creations, deletions, passwords and rules | held | L16, N42 |
| G25 | Only `keelson init` founds a cluster, and emptied seeds rejoin the old one. | two of the three seeds emptied; once, all three of six nodes | held; all three at a0ff3c08 |  |
| G26 | After a recovery no offset that was given up is used again, and readers go on at the first new message. | readers of every kind through recoveries; once with real loss | held | F19, W13 |
| G27 | A file that cannot be read stops a start, and nothing is given up. | once: a read error in the log | at a0ff3c08: held |  |

## [HTTP](../docs/http.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| H1 | Every node serves every stream, in the same order as over Kafka's protocol. | as B3 | held |  |
| H2 | A 200 means saved, at the offset that it gives. | as B2 | held | N42 |
| H3 | A 409 stored nothing, and everything before `expected` is saved. | each against the log | held |  |
| H4 | Only 200, 500 and 504 can have stored anything. | as G4, and refused changes; once, a group's deletions while coordinators move; once, nine errors' format | held; the format at a0ff3c08 |  |
| H5 | A batch skips what is saved already, and stores the rest together or not at all. | overlapping batches | held |  |
| H6 | Following `next` misses and repeats nothing, and each kind of `from` begins where it says. | all kinds; `-N` once | held; `-N` at a0ff3c08 | W13 |
| H7 | An event stream that resumes with `Last-Event-ID` misses nothing. | readers that change nodes | held | W13 |
| H8 | Creating, changing, growing and deleting do what they answer, and a publish creates no stream. | as G16 and G24; partitions added under a device | held |  |
| H9 | A connection's requests are done in order, and a slow client harms nobody else. | once: 3,000 pipelined requests through a failover; three limits; 300 stalled clients | the order and the limits held at a0ff3c08; beside the stalled clients nobody failed, but the p99 rose: see above |  |
| H10 | What is stored is what was sent, or the publish is refused. | binary keys and values | held |  |

## [Kafka's protocol](../docs/compatibility.md) and [compaction](../docs/compaction.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| K1 | The listed clients and tools work unchanged. | Java and librdkafka producers, Java consumers of both protocols; K14; no other tools | held, as far as checked |  |
| K2 | A producer's error says truly whether the batch is saved, perhaps saved, or not stored. | as G4 | held |  |
| K3 | Faults alone never make a stock idempotent producer hear of a gap, or fail. | Java and librdkafka | held, but for a Java producer that lets batches expire | W9 |
| K4 | A fetch gives only committed messages, and a search by time finds the first at or after it. | as B4; known timestamps | held |  |
| K5 | Each topic setting is reported back, and is honoured, harmless or refused as listed. | eight settings | held, as far as checked |  |
| K6 | First use creates a topic only where allowed, and never one that was refused. Two replicas become three. | once a run, as an administrator | held |  |
| K7 | A commit is acknowledged, or given out, only once a majority has fsynced it. | as G6b, through power cuts | held |  |
| K8 | Any node takes a group's requests, and the generation outlives a move of the coordinator. | a member's heartbeats through every node | held |  |
| K9 | A partition has one owner at a time, and one who is no member cannot commit. | no group skips a message; a stranger's commits | held, as far as checked |  |
| K10 | Offsets last seven days, and go with their topic. | as G16 and G13; not the seven days | held, as far as checked |  |
| K11 | A request beyond a limit is refused, and harms nobody else. | large, corrupt and keyless batches | held, as far as checked |  |
| K12 | Compaction keeps offsets and order, spares young messages, and refuses keyless ones. | as G2b, with a lag too | held |  |
| K13 | A compaction that is due happens, and tombstones go. | seen in the random runs; timed once | held; at a0ff3c08, compacted after 13 s, and the tombstone went 12 s later with 10 s set |  |
| K14 | MirrorMaker 2 moves messages, settings and offsets. | twice: 36,000 messages, a retention and four groups' offsets, through three kills and three pauses | at a0ff3c08: nothing was lost or skipped, but one run stored some messages twice; the guide has changed since, and was not tried again | L9, N15, N34 |
| K15 | A replica that is down or behind is not called in sync. | Metadata while a node is dead | held |  |

## [Operations](../docs/operations.md) and [storage](../docs/storage.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| O1 | A node survives bad input and every fault but a failed disk or a duplicate id. | exits and errors in logs; damaged requests at all three ports | held since the fix of N43 | F19 |
| O2 | When faults end, the cluster becomes healthy by itself. | within two minutes | held |  |
| O3 | The status and the probes tell the truth. | never healthy with a dead node; probes with a frozen disk | held, as far as checked |  |
| O4 | SIGTERM ends a node within 12 s. | each restart; all nodes at once | held: 2.6 s at most for one node |  |
| O5 | Adding, draining, removing and moving lose nothing, and finish. | reassignments among three to five replicas; drains that are undone; nodes that are added, killed, drained and removed; no live node drained to the end | held, as far as checked |  |
| O6 | With three racks, no two replicas of a partition share one. | first placement; once, after a rebuild and the node's return | held; the rebuild at a0ff3c08 |  |
| O7 | `recover` changes nothing until confirmed, keeps the best log, and states the loss truly. | recoveries under load that may lose nothing, and `--resume-cleanup` after them; once with real loss | held | L10, L14, W13, N25, N26 |
| O8 | A follower never replaces a committed entry. | each replica leads in turn, and is read whole | held |  |
| O9 | A group with members is not reset or deleted, and a command that deletes asks first. | tried throughout; one command | held |  |
| O10 | Partitions beyond the nodes' room are refused, and the admitted number fits. | the refusal; once, as many as are admitted | held; at a0ff3c08, 11,200 fitted in 407 MiB of 506 |  |
| O11 | A node with a stuck thread withdraws, and returns by itself. | a shard's or the control thread stopped; judged by G6a and G10b | held |  |
| O12 | A start tells a tear from damage, and takes a damaged or copied folder for a new disk. | as G7 | held | L2 |
| O13 | Each release reads older folders, and changes nothing in one that is too new. | f0c347c started again after the raise; a0ff3c08 on a folder of a later commit; no race with a raise | held, as far as checked |  |
| O14 | The archive, the unit, the image and the manifests start as written. | once: secured and plain nodes from the archive; the manifests only rendered; not the unit, the image or a memory limit | at a0ff3c08: held, as far as checked |  |

## [Security](../docs/security.md)

| id | promise | how it was checked | last result | open bugs |
|---|---|---|---|---|
| S1 | A secured node speaks nothing in the clear, and an unsecured one stays on loopback. | all three ports; loopback once | held; loopback at a0ff3c08 |  |
| S2 | Only the probes and the API's description need no password. | fourteen routes, with none or a wrong one | held |  |
| S3 | What no rule allows is refused. | twelve routes and one Kafka call; once, a denial beside a grant of `*` | held; the denial at a0ff3c08 |  |
| S4 | A revocation that is answered as done holds on every node, on open connections and after a restart. | passwords, users and rules, tried at every node | held | L16 |
| S5 | No user can disturb another's producer. | two users with one `Producer-Id` | held |  |
| S6 | Only a node's certificate opens a peer link, and certificates are renewed without a restart. | once: no certificate, a foreign one, and a renewal | at a0ff3c08: held |  |
| S7 | No password is logged or audited. | a search of the logs and the audit log | held |  |
| S8 | Quotas hold over both protocols and new connections. | the publish rate, once | at a0ff3c08: held, as far as checked |  |
| S9 | No client can exhaust a node or stall the others. | once: the administrators' room, and three floods before signing in; H9 | at a0ff3c08: the room held, and no node died; the 10 ms could not be judged on that machine |  |
| S10 | The audit log has each change exactly once. | creations and deletions, counted | held |  |

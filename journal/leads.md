# Suspicions that nobody had run

An outside audit of f0c347c left suspicions besides its numbered bugs: limits that the guides admitted, and things that it had only seen in the code. This is what became of each.
*Closed* rests on the named bug's page and tests. New trials were made in the simulator or in unit tests, and none on real processes.

## New bugs

| suspicion | bug | state |
|---|---|---|
| A commit's `retention_time_ms` is ignored. | [N1](bugs/n1-offsets-expire-early.md) | fixed |
| The audit log loses records while its stream is stuck, or when a node dies with no controller. | [N2](bugs/n2-audit-records-lost.md) | fixed |
| Mending a missing segment on a full disk stops the node. | [N3](bugs/n3-repair-on-a-full-disk.md) | fixed |
| A stuck shard's mailbox grows without bound. | [N4](bugs/n4-stuck-shards-mailbox.md) | fixed |
| Small batches that unpack to much starve the cleaner. | [N5](bugs/n5-one-log-holds-the-cleaner.md) | fixed |
| A repair waits for a new node whose disk is slow. | [N6](bugs/n6-repair-waits-for-a-frozen-disk.md) | fixed |
| A leader that loses a fifth to a third of its packets stalls a majority for over 2 s. | [N7](bugs/n7-lossy-leader-stalls.md) | fixed |
| Displaced connections keep their files. | [N8](bugs/n8-displaced-connections-keep-files.md) | fixed |

## Closed by another fix

| suspicion | by |
|---|---|
| Files that are put back around the fingerprint are trusted, as is a rollback whose witness had not saved its mark. | [L2](bugs/l2-old-disk-votes.md): logs are compared. |
| After 64 restarts a rollback cannot be proved. | L2: no number of restarts ends the doubt. The proof by a peer's mark still lapses, which matters only in L2's open cases. |
| A survivor that goes back to before its recovery skips the wait. | L2 |
| A virtual machine that goes back with its memory is never noticed. | L2, once a peer that remembers is heard. Until then it is one of L2's **open** cases. |
| One failed read at a start sets the log aside. | [L5](bugs/l5-read-error-as-damage.md) |
| `--retention 6M` is six minutes. | [L20](bugs/l20-retention-deletes-too-much.md) |
| DeleteRecords takes "the end" after waiting for its audit record. | [L16](bugs/l16-late-commands.md) |
| MirrorMaker stalls on a large `max.message.bytes`, or leaves a wrongly made topic. | [L9](bugs/l9-refused-topic.md). The guide's settings leave `min.insync.replicas` out. A topic that is refused all the same still stops its task. |
| A commit that the client's own network delays is obeyed as a rewind. | [W5](bugs/w5-late-group-requests.md), if the end of the connection follows it. Otherwise it is L16's **open** case. |
| An HTTP reader that was ahead of a recovery skips messages. | [W13](bugs/w13-readers-skip.md) |
| ReadIndex ignores the recovery fence. | [W2](bugs/w2-read-index-after-recovery.md) |
| A restart forgets that a member has left, so tombstones go early. | [W8](bugs/w8-tombstone-goes-early.md) |
| An hour's run had 26 unexplained sequence errors, and needless new epochs could store a batch twice. | [W9](bugs/w9-librdkafka-dies.md) is the likely cause. That run was not repeated. |
| The limit on producers can fall to 5,000 for a node. | [W1](bugs/w1-forgotten-producers.md): short room refuses new producers, and forgets no recent one. |
| The status is `healthy` over a partition that cannot be compacted, or full room for groups. | [X14](bugs/x14-stuck-compaction.md), [X11](bugs/x11-group-room.md) |
| One batch that is unreadable or too long ends its partition's compaction. | X14 |
| An HTTP body outlives a revocation. | [X4](bugs/x4-deleted-user-acts.md) |
| A node that is cut off honours a deleted user. | X4: the revocation is pending, and names that node. The node does go on honouring the user until it is reached or stopped. |
| One user fills the room for groups, or stalls others' large requests. | X11, [X10](bugs/x10-idle-user-stalls-others.md) |
| Floods take more memory than the launcher demands. | [X13](bugs/x13-compressor-memory.md) |
| Leader epochs pile up beyond a replica's budget. | [F19](bugs/f19-starts-add-segments.md) |
| Snapshots of over 64 MB in all close a link. | [F6](bugs/f6-snapshots-ignore-credit.md) paces them. That size was not tried. |
| Free inodes are not looked at. | [F20](bugs/f20-no-inodes.md) |
| Clients gather on one node until it has no files. | [F12](bugs/f12-full-successor.md) |
| Group requests do not go round a cut link. | [F22](bugs/f22-groups-round-a-cut.md) |

## Refuted, or not reproduced

| suspicion | what was found |
|---|---|
| No node can join once the seeds are removed. | The audit itself ran it: a new node needs only one living node among its seeds. |
| Three damaged replicas of a compacted partition, one of them restored, cannot mend each other. | They did, with the damage and the tombstone in 17 arrangements. `CleanupThroughTheLogTest.damagedReplicasMendEachOther…` keeps one. That is no proof, so the guide keeps the limit. |

## No fix is possible

| suspicion | why |
|---|---|
| A majority loses its disks, or lies about fsync. | No copy is left. |
| With the controller down nothing expires, so disks fill. | It is so. A leader cannot tell a dead controller from one that has lifted the retention out of its reach, and to expire then would delete what the operator meant to keep. `CleanupThroughTheLogTest` has both sides, and shows that DeleteRecords still makes room. |
| No tombstone goes while a replica is down. | That replica may return and serve the deleted value, and its readers must then see the deletion. |
| Two members of a KIP-848 group read one partition for a moment. | The protocol cannot say "about to own": see [the consumer protocol](groups-consumer-protocol.md#what-is-left). |
| The status is `healthy` over damage that no read has met. | Nothing knows of it until the scrub gets there. |
| A process that starts with the id of a node that is down replaces it. | It looks just like [a replacement](peer-duplicate-ids.md), which must need no operator. It counts for nothing until it has caught up. |

## Real, and left as the guides state them

None of these loses a message or gives a wrong answer. Each would take a new feature, and was only confirmed by reading.

- Files that were set aside have no figure in the status or the metrics.
- Ordinary users share 80% of the metadata, and one can take it all, or lengthen the audit log.
- Nothing slows the guessing of passwords below the limit on connections, failed sign-ins are not audited, and no node's certificate can be revoked.
- A node that was removed over 4,096 removals ago can join again, as a new node with no replicas.
- A thread that stops in an append holds up its node's fsyncs, until the node withdraws after a second.
- One request of 200,000 fields is decoded in one piece.
- If all folders are moved at once, or change their owner on NFS or ZFS, the cluster needs a recovery.

## Not yet tried

- librdkafka's share consumer is said to hang with no error. The tests' librdkafka, 2.0.2, has none.
- A peer that forwards a malformed batch can keep a partition of the groups from loading. No client can send one, and nodes trust each other.
- Peers' frames, the metadata and a third backed-up link are in no budget of memory.

## Suspicions from the tests of 88ad6d97

| suspicion | outcome |
|---|---|
| The status leaves out the controller's partition, and is `healthy` too early while a disk is replaced. | **Refuted.** That partition is counted whenever all its nodes are up, and a node that is down degrades the cluster anyway. `StatusTest.aReplacedDiskIsNotCalledHealthyUntilItVotesInTheController` asks every 10 ms, on three and five nodes, with and without streams. |
| After a move, `recover` calls a running node unreachable. | Real, and fixed: [N27](bugs/n27-moved-node-given-up.md). |
| A node with its own disk says that it is empty. | Real, and fixed: [N28](bugs/n28-starting-node-called-empty.md). |
| `keelson init` takes effect in that moment. | **Refuted**, by a test on N28's page. |
| `recover` fails against an old node. | It does not fail, but it left out its warning. Fixed: [N29](bugs/n29-no-warning-against-an-old-node.md). |
| Two publishers of 8 MB messages break promise 11. | Real, and fixed but for floods: [N30](bugs/n30-large-messages-pass-the-memory.md). |
| A group read nothing for 125 s. | **Not reproduced.** Some 20 faults fell in that time, four of them kills of every node, while members with sessions of 12 s came and went. Each new coordinator starts the sessions afresh, since heartbeats are not saved, which is the likely cause. With one such kill, eight groups of the same kind all read again within about 15 s of the cluster's return, and none stalled for 20 s in the next 115. |
| librdkafka was once told `UNKNOWN_TOPIC_OR_PART` for a live topic. | **Not reproduced.** Metadata, Fetch and commits give that error only with the controller's word. librdkafka also reports it by itself for a subscribed topic that is missing from its cache. Both are by reading, and the run kept no trace that could tell. |
| DeleteGroups once said `GROUP_ID_NOT_FOUND` for a group that had just been read. | Real, and fixed: [N31](bugs/n31-deleted-group-is-not-found.md). |
| kafka-python 2.0.2 cannot sign in, and fails on an empty batch. | Real, as the tester saw it. The first needs SaslHandshake 0, which would be a new feature, and the second is the client's. [The table of clients](../docs/compatibility.md#clients) now says both. |

## Suspicions about recoveries and merges

| suspicion | outcome |
|---|---|
| A crash may leave one set-aside segment under two names, which `recover --read` prints twice. | It did print such a file twice, and no longer does (`RecoverIT`). The crash itself is known only by reading. Entries that were only in memory can still be in two files, as the guide says. |

## Left by the testers of the later fixes

This is known only by reading. The others have their outcomes above, or on their bugs' pages.

- Over a link of under 100 KB/s a large batch is never copied, as [N22](bugs/n22-large-batches-in-copies.md) says.

## Suspicions from the tests of a0ff3c08

| suspicion | outcome |
|---|---|
| A late HTTP publish enters a stream that was made again, and a new message passes for its duplicate. | Real, and fixed: [N42](bugs/n42-late-publish-takes-a-number.md). |
| So does a late Kafka batch. | **Refuted**, by reading. Such a batch can be stored, but a Kafka producer numbers from 0 again only under a new epoch or ID, so no new message has its number. |
| A node stops when `fallocate` takes its disk's last byte. | Real, and fixed: [N43](bugs/n43-last-byte-stops-a-node.md). |
| HTTP clients that read no answers raise the others' p99. | Real, and fixed: [N44](bugs/n44-pages-for-clients-that-read-nothing.md). |
| A recovery is "interrupted" with no further fault. | Real, and fixed: [N45](bugs/n45-deletion-interrupts-a-recovery.md). |
| `keelson feature` answers from unconfirmed metadata. | Real, and fixed: [N46](bugs/n46-stale-feature-level.md). |

## Left by the testers of the last fixes

None of these loses a message. The first was seen on real processes, and the others only by reading.

- While a write waits for the disk's last byte ([N43](bugs/n43-last-byte-stops-a-node.md)), files that a snapshot set aside are not deleted to make room.
- Such a file whose deletion has failed is not tried again until a restart.
- A request for a grant to delete that began before a recovery can hold up its node's other grants for 25 s.

## Left by the testers of 1773065d and of the fixes after it

Seen on real processes:

- Each election takes about 60 bytes of `retention.bytes`. Some 80 expired ten messages under a limit of 1,500 bytes. A limit of 1 MB would take about 17,000.
- A node that is cut off with a peer names itself as a group's coordinator, which holds a client that has no other connection until the split ends. It is a relative of [N61](bugs/n61-client-stays-on-the-wrong-side.md).
- librdkafka once more said that a subscribed topic was not available, and went on. It was not traced.
- After a restore, a librdkafka 2.0.2 consumer that kept seeking into the jump of a compacted partition got nine harmless `MSG_SIZE_TOO_LARGE` events, and each time read on within 0.4 s. The guess is an answer that holds only an empty batch.

By reading only:

- If a fast clock has put the audit log's ids ahead before a recovery, both sides use the same ids, and a merge drops the returning side's records that have them.
- A fetch whose partition has lost its leader sends what it had read ahead without a look at the start offset (J57). By reading, it cannot: `FetchCursor.unwatch` drops all that was read ahead together with the reader.
- The console's "Show older" may read a whole partition again at each step after a jump of offsets.

## A wait that the check of progress did not know

Seed 100656 fails `PROGRESS` at 3041405b on a wait that [the restart rule](witnesses.md#the-whole-rule) intends. A node was recorded as out, and then all lost power. It returned, reported its log and died again.
The partition's other two replicas need the controller, which is down, and their status names its node. The check excused that only while the node that was out was healthy, or was the one named.
After the fix of N76, seed 102705 did the same. So did 101780, with one rebooted replica, and a frozen disk on the node that was out.
`HealthyMajority.awaitsRecordOfStart` now states that wait. `WitnessTest.replicasThatLostPowerWhileANodeWasOutNeedTheControllerThoughItReturns` shows the wait and its end.

## Suspicions about losses, from the tests of 0.4.0 and its fixes

| suspicion | outcome |
|---|---|
| A stream that is deleted before given-up nodes return lacks their messages once it is restored. | Real, and fixed: [TQ4](bugs/tq4-deletion-drops-given-up.md). |
| Beside nodes of 0.4.0, a device is not told of holes. | Real, and in those nodes: [TQ5](bugs/tq5-old-nodes-after-a-loss.md). |
| A shared subscription's offset never goes back after a recovery. | **Refuted.** The saved offset only rises, but a worker that is given one from before a recovery goes back by itself. `MqttSubscriptionTest.aSubscriberThatWasAheadOfARecovery…` has a shared case, and a tester saw the same on real processes. |
| `from=TIME` gives an `endOffset` beyond an open transaction. | So it does, and **nothing is skipped**: the page begins beyond the transaction only if that is older than the time, and `endOffset` is never below `next` (`ReadRoutesTest.aTimeThatLiesBeyondAnOpenTransaction…`). |
| An append doubles a message at QoS 2. | Real, and fixed: [TQ7](bugs/tq7-append-doubles-renumbered.md). |
| A retained message that returns is not retained again. | Real, and fixed in part: [LE20](bugs/le20-recovery-keeps-older-retained.md). |
| A merge displaces `__transaction_state`, with its owed markers. | Real, and fixed: [LE10](bugs/le10-merge-tears-transaction.md). |
| A returned stream is dropped while it fills. | Real, and fixed: [LE12](bugs/le12-drop-takes-unread.md). |
| A device with ten messages kept is told that the stream knows none. | The text now adds "or may have lost its first". A partition that has none of a device's messages cannot tell. |
| After a gap that names 0, `sequence-used` sends a device past lost messages. | Real, and fixed with [N71](bugs/n71-keyed-device-is-not-told.md), whose second test shows it. |
| OP4 happens after a restore too. | **Not reproduced** in 100 restores of `RandomLossTest`, which holds each answer against the stream. |
| `recover --read` prints the aborted messages of `*.discarded-*`. | By reading, [OP9's fix](bugs/op9-read-prints-aborted.md) covers every kind of file. That was not run. |
| A plan leaves out a partition that then has no leader. | Seen once, after two of its replicas were stopped in turn and the third died. **Not reproduced** in eight more runs on real processes, and not explained. |
| librdkafka reports a truncation with no recovery. | Seen once, and **not tried** again. |

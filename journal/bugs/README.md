# The bugs of f0c347c

An outside audit of that commit found 70 bugs: losses (L), attacks (X), wrong answers (W), and crashes or hangs (F). [Its other suspicions](../leads.md) gave eight more (N). Searches of seeds, the check of the promises and testers of the running system found the rest.
Each page says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Relatives that were found while a fix was attacked are on that bug's page.
What is left of those that are *open* or fixed *in part* is in the [known issues](../../README.md#known-issues).

## What the fixes cost together

The referee on a quiet machine of 32 cores, three runs of each build in turn. The fixed build is c0866af4.

| | f0c347c | fixed |
|---|---|---|
| slow disk: p99 on its streams, ms | 8.7; 7.9; 8.9 | 8.9; 8.7; 8.4 |
| slow disk: messages per CPU-second | 5,641; 5,711; 5,848 | 5,354; 5,382; 5,460 |
| failover: longest wait, ms | 187; 188; 1,989 (the host withheld CPU in this run) | 223; 239; 224 |
| two nodes of three restart: longest wait, ms | 3,790; 3,878; 3,789 | 3,824; 3,875; 3,879 |

So a message takes about 6% more CPU, and a failover about 35 ms longer. Neither was traced to one fix.

The later fixes were measured in the same way, at 2c24e3b9 in turn with 88ad6d97. The last two rows are three runs of 200a535f alone.

| | 88ad6d97 | later |
|---|---|---|
| slow disk: p99 on its streams, ms | 8.7; 8.5; 8.2 | 9.4; 8.8; 8.0 |
| slow disk: p99 until a consumer has a message, ms | 10.8; 10.7; 10.7 | 13.1; 12.7; 12.5 |
| slow disk: messages per CPU-second | 5,421; 5,638; 5,487 | 4,894; 5,088; 5,059 |
| failover: longest wait, ms | | 237; 220; 212 |
| sick node: longest wait, ms | | 187; 170; 118 |

That is another 8% of CPU, and 2 ms more to a consumer. The likely cause is [W3](w3-stale-end-over-http.md)'s round for each fetch. It costs most with librdkafka, which lists idle partitions too:
four kcat consumers of 2,000 nearly idle partitions took three nodes from 0.85 to 3.4 cores (one run, on a busy machine).

The last fixes cost nothing that this workload shows. It uses Kafka's protocol, so it does not see the check that [a device's first publish](n42-late-publish-takes-a-number.md) now waits for.

| | a0ff3c08 | a45b3752 |
|---|---|---|
| slow disk: p99 on its streams, ms | 8.6; 8.9; 7.9 | 8.4; 8.1; 8.4 |
| slow disk: p99 until a consumer has a message, ms | 12.7; 12.7; 12.3 | 12.4; 12.5; 12.5 |
| slow disk: messages per CPU-second | 5,042; 5,031; 5,242 | 5,048; 5,130; 5,192 |

At the end, all the fixes were measured against f0c347c once more, three runs of each in turn. The fixed build is 2bffc245 for the slow disk, 207dad78 for the failover, and 1773065d for the frozen disk.

| | f0c347c | fixed |
|---|---|---|
| slow disk: p99 on its streams, ms | 8.5; 9.6; 8.7 | 9.1; 8.2; 9.2 |
| slow disk: p99 of the worst second, ms | 10.7; 12.2; 11.1 | **24.1**; 9.9; 12.2 |
| slow disk: p99 until a consumer has a message, ms | 10.6; 11.4; 10.6 | 13.7; 12.5; 13.2 |
| slow disk: messages per CPU-second | 5,315; 5,247; 5,603 | 4,695; 5,117; 4,742 |
| frozen disk: p99 on its streams, ms | 8.4; 8.1; 8.2 | 7.8; 8.6; 8.5 |
| failover: longest wait, ms | 204; 182; **313** | 203; 215; 229 |

The referee failed the two runs in bold, and passed the other sixteen. Neither failure was traced. No leader of an untouched stream moved.

The larger cost is in availability: the [changelog](../../CHANGELOG.md) lists the new waits.

## The searches of seeds

At a45b3752, 10,000 ordinary seeds from 9310001 passed, as did 3,000 of `--recoveries` and 1,000 of `--crowds`.
At a0ff3c08, 30 minutes of `bin/chaos` kept every promise, and the fuzzer of recovery found [N40](n40-forged-length-allocates.md).

At da15868e, 3,000 seeds of `--recoveries` passed. Of 1,000 of `--crowds`, 9200880 ends with a node that is not drained, which was a relative of F5. Of 10,000 ordinary seeds from 9200001 one failed: [N32](n32-large-message-waits.md).
At 8af307fb, two of 10,000 found a hang that a fix of [L2](l2-old-disk-votes.md) had caused, and that is fixed.

At 4624b9af, 10,000 seeds of `--recoveries` and 2,000 of `--crowds` passed. Of 30,000 ordinary seeds from 9000001, three failed:

- 9013996 broke `ONE_LEADER_PER_TERM`. A cluster's first node went back to before any other had joined, and did not ask the peer that had called it. That part of [L2](l2-old-disk-votes.md) is fixed.
- 9002995 stalls for 2.85 s. That is [N9](n9-frozen-disks-take-turns.md).
- 9001320 stalls for 2.05 s beside a node that loses 18% of its packets. That is [N7](n7-lossy-leader-stalls.md).

At ad5d9272, one of 10,000 ordinary seeds failed: 9304738 stalls for 2.99 s. That is [N48](n48-excused-disk-blocks-its-streams.md).

At 207dad78, one of 30,000 ordinary seeds failed: 11789 stalls for 2.05 s. The check was wrong. A rebooted node got a replica, which had been assigned before the reboot, only after it was cut off from one of its voters.
The check took their earlier link for a comparison of logs. There was no log to compare yet, so the replica must [wait](../../docs/guarantees.md#after-a-restart).
At 3568bc74, which dealt the seeds anew, 6787 failed in a like way, one of the 15,000 that were run. There a power cut had kept the log but lost its assignment, so the wait is allowed too.
The check still raises that false alarm: it counts from when the log was opened, and should count from when both nodes knew the partition.

## The bugs

| id | bug | state |
|---|---|---|
| L1 | [A new message is called a duplicate](l1-false-duplicate.md) | fixed |
| L2 | [An old disk votes](l2-old-disk-votes.md) | **in part** |
| L3 | [A zeroed sector passes for a tear](l3-zeroed-sector.md) | fixed |
| L4 | [A disk undoes its last write](l4-undone-last-write.md) | fixed |
| L5 | [A file that cannot be read counts as destroyed](l5-read-error-as-damage.md) | fixed |
| L6 | [Emptied seeds found a second cluster](l6-second-cluster.md) | fixed |
| L7 | [A deleted stream goes on acknowledging](l7-deleted-stream-acknowledges.md) | fixed |
| L8 | [HTTP answers 200 and stores other bytes](l8-http-bytes.md) | fixed |
| L9 | [A topic that was refused appears with the defaults](l9-refused-topic.md) | **in part** |
| L10 | [One stream serves another's messages](l10-stream-serves-anothers-messages.md) | fixed, except between two controllers of an earlier release |
| L11 | [A recovery of the controller destroys streams that lost no disk](l11-recovery-undoes-changes.md) | fixed |
| L12 | [The plan says that no loss is known](l12-none-known.md) | fixed |
| L13 | [A majority that was given up restarts](l13-given-up-majority-restarts.md) | fixed |
| L13 | [After a recovery, a message is saved on one disk of three](l13-saved-on-one-disk.md) | fixed |
| L14 | [Copies that were set aside cannot repair the survivor](l14-set-aside-cannot-repair.md) | fixed |
| L15 | [An old majority that is only cut off acknowledges after a recovery](l15-cut-off-majority.md) | fixed |
| L16 | [A command that was given up is carried out after later ones](l16-late-commands.md) | undecidable in part |
| L17 | [A jump of one monotonic clock expires messages everywhere](l17-clock-jump-expires.md) | fixed |
| L18 | [A hole that 0.2.0 made outlives the upgrade](l18-hole-from-old-release.md) | fixed |
| L19 | [A rival recovery's log is taken for the survivor's](l19-rival-recoveries.md) | fixed |
| L20 | [Retention deletes what the operator meant to keep](l20-retention-deletes-too-much.md) | fixed |
| X1 | [A member's subscription stops every coordinator](x1-subscription-stops-nodes.md) | fixed |
| X2 | [Refused JSON fills the heap](x2-json-names.md) | fixed |
| X3 | [Unfinished requests pin the allocator's chunks](x3-pinned-chunks.md) | fixed |
| X4 | [A deleted user still acts through a node that was away](x4-deleted-user-acts.md) | fixed |
| X4 | [A recovery brings a deleted user back](x4-deleted-user-returns.md) | fixed |
| X5 | [The default cluster answers to any Host](x5-any-host.md) | fixed |
| X6 | [Chosen producer IDs make a table quadratic](x6-chosen-producer-ids.md) | fixed |
| X7 | [One IncrementalAlterConfigs freezes a node](x7-subtract.md) | fixed |
| X8 | [Short requests parse a long subscription](x8-saved-subscription.md) | fixed |
| X9 | [Tiny segments fill the heap](x9-tiny-segments.md) | fixed |
| X10 | [A user with no permission stops consumers and publishes](x10-idle-user-stalls-others.md) | fixed |
| X11 | [One user fills the room for groups](x11-group-room.md) | fixed |
| X12 | [Forged records crowd the audit log](x12-forged-audit.md) | fixed |
| X13 | [A tenant takes a node beyond its memory limit](x13-compressor-memory.md) | fixed |
| X14 | [One batch ends its partition's compaction](x14-stuck-compaction.md) | fixed |
| W1 | [A replica that a recovery cut back forgets producers](w1-forgotten-after-recovery.md) | fixed |
| W1 | [A retry is stored twice once its producer is forgotten](w1-forgotten-producers.md) | fixed |
| W2 | [A majority that was given up confirms stale offsets](w2-read-index-after-recovery.md) | fixed |
| W3 | [A woken leader gives a stale end over HTTP](w3-stale-end-over-http.md) | fixed |
| W4 | [A replaced leader with a stuck thread says "nothing new" for good](w4-stuck-thread-says-nothing-new.md) | fixed |
| W5 | [Group requests that were given up are obeyed later](w5-late-group-requests.md) | fixed |
| W6 | [A node answers from metadata that it has not confirmed](w6-unconfirmed-metadata.md) | fixed |
| W7 | [Kafka's tools are told that broken partitions are well](w7-broken-partitions-look-well.md) | fixed, but for a partition with a spare |
| W8 | [A tombstone goes early after restarts](w8-tombstone-goes-early.md) | fixed |
| W9 | [librdkafka producers die of a gap that is not one](w9-librdkafka-dies.md) | undecidable in part |
| W10 | [Adding a partition stops devices that name none](w10-added-partition.md) | fixed |
| W11 | [Wrong totals](w11-wrong-totals.md) | fixed |
| W12 | [A group is deleted without asking](w12-unasked-group-delete.md) | fixed |
| W13 | [After a recovery, readers skip saved messages](w13-readers-skip.md) | undecidable in part |
| F1 | [A crash while the disks fill leaves no room to start](f1-no-room-to-start.md) | fixed |
| F2 | [A full follower is flooded with its backlog](f2-full-follower-flooded.md) | fixed |
| F3 | [A full follower never frees what has been deleted](f3-full-follower-frees-nothing.md) | fixed |
| F4 | [With full disks no consumer can join a group](f4-full-disks-stop-groups.md) | fixed |
| F5 | [A node that catches up runs out of heap](f5-catch-up-producers.md) | **in part** |
| F6 | [Snapshots ignore credit](f6-snapshots-ignore-credit.md) | fixed |
| F7 | [A node never catches up on a large compacted stream](f7-copy-needs-room.md) | fixed |
| F8 | [A leader whose disk hangs only on reads keeps leading](f8-hung-reads.md) | fixed |
| F9 | [Forwarded publishes starve the leader's own producers](f9-forwards-starve-own-producers.md) | fixed |
| F10 | [Forwarding overfills a link](f10-forwarding-overfills-link.md) | fixed |
| F11 | [A node that drops out every ten seconds keeps getting its partitions back](f11-flapping.md) | fixed |
| F12 | [A slow disk drives producers to nodes that refuse them](f12-full-successor.md) | fixed |
| F13 | [A leader whose connections are too narrow was never replaced](f13-narrow-connections.md) | fixed |
| F14 | [Partitions that cannot elect delay one that can](f14-elections-behind-stuck-partitions.md) | fixed |
| F15 | [A stream that is created on lost disks never gets a leader](f15-created-on-lost-disks.md) | fixed |
| F16 | [One failure stops a partition that grows from one replica](f16-growth-from-one.md) | fixed |
| F17 | [Promises 10, 14 and 17 hold in their tests only at the chosen seeds](f17-lucky-seeds.md) | fixed by [three symptoms](../three-symptoms.md) |
| F18 | [A clock that is set back keeps secured nodes apart](f18-clock-set-back.md) | fixed |
| F19 | [Each start adds a segment to each replica](f19-starts-add-segments.md) | **in part** |
| F20 | [A disk with no free inodes stops the node](f20-no-inodes.md) | fixed |
| F21 | [A cluster whose addresses all change never forms again](f21-all-addresses-change.md) | fixed |
| F22 | [Group requests do not go round a cut link](f22-groups-round-a-cut.md) | fixed |
| F23 | [A node passes its memory limit under ordinary faults](f23-compilers-memory.md) | fixed |
| N1 | [An offset goes sooner than its commit asked](n1-offsets-expire-early.md) | fixed |
| N2 | [Changes are made whose audit records are lost](n2-audit-records-lost.md) | fixed |
| N3 | [A repair stops a node whose disk is full](n3-repair-on-a-full-disk.md) | fixed |
| N4 | [Work piles up for a stuck shard](n4-stuck-shards-mailbox.md) | fixed |
| N5 | [One partition keeps the others from being compacted](n5-one-log-holds-the-cleaner.md) | fixed |
| N6 | [A dead node's replica is not rebuilt while its new node's disk is frozen](n6-repair-waits-for-a-frozen-disk.md) | fixed |
| N7 | [A leader that loses packets stalls a healthy majority for over 2 s](n7-lossy-leader-stalls.md) | fixed |
| N8 | [Displaced connections use up the files](n8-displaced-connections-keep-files.md) | fixed |
| N9 | [Two replicas with frozen disks take turns to lead](n9-frozen-disks-take-turns.md) | fixed |
| N10 | [A jump of the clock ends a group member's session](n10-clock-jump-ends-sessions.md) | fixed |
| N11 | [Room on a full disk is noticed late](n11-room-is-noticed-late.md) | fixed |
| N12 | [Two disks of five acknowledge while emptied replicas catch up](n12-two-disks-of-five.md) | fixed |
| N13 | [The backup of a deleted stream gets the default retention](n13-backup-gets-the-defaults.md) | fixed |
| N14 | [A member that was removed commits once its group is empty](n14-departed-member-commits.md) | fixed |
| N15 | [One message stops the backup of every stream](n15-one-message-stops-the-backup.md) | closed: the bucket is the backup |
| N16 | [A deleted user's rules stay, and go to the next of that name](n16-deleted-users-rules-stay.md) | fixed |
| N17 | [A replacement stops for the founder that it has replaced](n17-replacement-gives-way.md) | fixed |
| N18 | [`stream set` lowers a retention without asking](n18-retention-lowered-unasked.md) | fixed |
| N19 | [A flag turns off what its setting turns on](n19-flag-undoes-its-setting.md) | fixed |
| N20 | [A pause leaves groups out of the list, with no error](n20-list-of-groups-is-partial.md) | fixed |
| N21 | [The guide to moving from Kafka leaves retention and sinks' offsets behind](n21-migration-leaves-things-behind.md) | fixed |
| N22 | [Replacing a disk makes the healthy nodes run out of memory](n22-large-batches-in-copies.md) | fixed |
| N23 | [`tail --follow` skips messages of a partition that was down at its start](n23-tail-skips.md) | fixed |
| N24 | [A restart makes the other two nodes sick](n24-restart-makes-peers-sick.md) | fixed |
| N25 | [A recovery undoes a change that the survivor has in its log](n25-recovery-undoes-the-last-change.md) | fixed |
| N26 | [A merge undoes a change that the recovery applied](n26-merge-undoes-what-a-recovery-applied.md) | fixed, except between two controllers of an earlier release |
| N27 | [A recovery gives up a node that has only moved](n27-moved-node-given-up.md) | fixed |
| N28 | [A node that starts on its own disk says that it is empty](n28-starting-node-called-empty.md) | fixed |
| N29 | [`recover` gives up nodes without a warning if it asks an old node](n29-no-warning-against-an-old-node.md) | fixed |
| N30 | [Messages of 8 MB take a node past the memory that is promised](n30-large-messages-pass-the-memory.md) | **in part** |
| N31 | [A group is deleted, and the answer is that there was none](n31-deleted-group-is-not-found.md) | fixed |
| N32 | [A publish finds no leader though a healthy majority has one](n32-large-message-waits.md) | fixed |
| N33 | [A backup or a restore silently leaves out a stream's first messages](n33-mirrormaker-keeps-its-place.md) | fixed by a step in the guides |
| N34 | [Streams with some names are not backed up, or are renamed](n34-mirrormaker-and-names.md) | closed: the bucket is the backup |
| N35 | [A group that was behind skips messages after a move or a switch to the backup](n35-mirrored-group-skips.md) | fixed by a step in the guides |
| N36 | [A renewal of certificates brings the former administrator back](n36-former-administrator-returns.md) | fixed |
| N37 | [A batch that was given up is stored behind later ones](n37-late-batch.md) | fixed |
| N38 | [A password is changed to one that is never printed](n38-password-is-never-printed.md) | fixed |
| N39 | [A reader who follows the audit log misses the records that a merge puts back](n39-follower-skips-restored-records.md) | fixed |
| N40 | [A forged length of a segment runs a node out of heap](n40-forged-length-allocates.md) | fixed |
| N41 | [A very long `--rebuild-after` rebuilds at once](n41-long-wait-wraps.md) | fixed |
| N42 | [A late publish takes a new message's number in a stream that was made again](n42-late-publish-takes-a-number.md) | fixed |
| N43 | [A node stops when another program takes its disk's last byte](n43-last-byte-stops-a-node.md) | fixed |
| N44 | [HTTP clients that read nothing slow the others](n44-pages-for-clients-that-read-nothing.md) | fixed |
| N45 | [A recovery that has done everything says that it was interrupted](n45-deletion-interrupts-a-recovery.md) | fixed |
| N46 | [`keelson feature` states a stale level as the cluster's](n46-stale-feature-level.md) | fixed |
| N47 | [Moves of partitions with no leader hold up the repair of others](n47-leaderless-moves-keep-turns.md) | fixed |
| N48 | [A leader with a stalled disk and no memory left is excused, because all disks were slow before](n48-excused-disk-blocks-its-streams.md) | fixed |
| N49 | [librdkafka sends saved messages again under new numbers](n49-librdkafka-renumbers.md) | fixed in part |
| N50 | [A node that works never says that it is listening](n50-silent-logger.md) | fixed |
| N51 | [After a recovery, a producer takes the name of a stream that is about to come back](n51-first-use-takes-a-name.md) | fixed |
| N52 | [A backup deletes by a retention that a recovery has brought back](n52-backup-copies-a-paused-retention.md) | fixed |
| N53 | [A command whose output cannot be written exits with 0](n53-lost-output-exits-with-0.md) | fixed |
| N54 | [A merge gives back a right that was revoked from everyone, or lifts a quota](n54-merge-allows-again.md) | fixed |
| N55 | [A search from time 0 finds nothing behind a recovery's jump](n55-search-by-time-ends-at-a-gap.md) | fixed |
| N56 | [The retry of a saved message is refused by the stream's settings](n56-saved-retry-refused.md) | fixed |
| N57 | [A replay gets what was read ahead, after it was forbidden or deleted](n57-read-ahead-outlives-a-right.md) | fixed |
| N58 | [A librdkafka consumer never reads again after an outage of its coordinator](n58-librdkafka-never-reads-again.md) | fixed |
| N59 | [librdkafka reports a retried batch at the offsets of other messages](n59-librdkafka-counts-up-from-no-offset.md) | fixed |
| N60 | [A browser's events stop for good after a 503](n60-browser-gives-up.md) | fixed |
| N61 | [A Java client stays on the side of a split that cannot serve it](n61-client-stays-on-the-wrong-side.md) | fixed |
| N62 | [After a recovery, the audit log is read with a gap](n62-audit-log-has-a-gap.md) | fixed |
| N63 | [The console counts a recovery's jump as messages](n63-console-counts-offsets.md) | fixed |
| N64 | [A restore brings back a right that was revoked](n64-restore-copies-rules.md) | fixed by a step in the guides |
| N65 | [A static librdkafka member dies as fenced after an outage](n65-static-member-is-fenced.md) | **in part** |
| N66 | [A merge hides the audit records that were made since the recovery](n66-merge-hides-audit-records.md) | fixed |
| N67 | [A stream's recovery gives up nodes that its plan does not name](n67-recovery-gives-up-unnamed-nodes.md) | fixed |
| N68 | [An HTTP reader skips messages of a stream that was made again](n68-reader-resumes-in-a-namesake.md) | fixed |
| N69 | [A backup that was recovered keeps a hole](n69-recovered-backup-has-a-hole.md) | fixed by a step in the guides |
| N70 | [A group that is reset backward stays ahead in the backup](n70-backup-misses-a-reset.md) | fixed by a step in the guides |
| N71 | [After a restore, a device with several keys is not told of lost messages](n71-keyed-device-is-not-told.md) | **open** |
| N72 | [A recovery that loses added partitions stalls numbered publishes](n72-lost-partitions-stall-numbers.md) | **open** in part |
| N73 | [Publishes wait for earlier ones that crawl to a former leader](n73-former-leader-holds-publishes.md) | fixed |
| N74 | [A catch-up takes its own queue for a long round trip](n74-catch-up-learns-its-own-queue.md) | fixed |
| N75 | [A starved node takes its own unread input for a stalled link](n75-unread-input-ends-a-link.md) | fixed |
| N76 | [A node that starts cut off from its neighbours looks for no relay](n76-lone-start-finds-no-relay.md) | fixed |
| N77 | [Recent noise hides a leader that loses many packets](n77-noise-hides-a-lossy-leader.md) | fixed in part |
| MQ2 | [A node that was paused stores a message that is not retained](mq2-paused-node-stores-unretained.md) | fixed |
| TX4 | [A late batch of the older protocol joins the next transaction](tx4-late-batch-joins-the-next.md) | undecidable in part |

## The bugs of 0.4.0

Models found these, as testers.

- [BU13: A session skips what follows a stream's restore](bu13-session-skips-restored-stream.md)
- [CO1: After one long freeze, the next frozen disk was never handed off](co1-long-freeze-ends-hand-offs.md)
- [CO2: One cut link stops transactions](co2-cut-link-stops-transactions.md)
- [CO4: With a node down, new producers were refused though the room was mostly free](co4-absent-node-refuses-producers.md)
- [CO5: A hand-off was shown as partitions with no leader](co5-hand-off-shown-as-outage.md)
- [CO8: The status was healthy while every publish waited 200 ms](co8-healthy-while-publishes-wait.md)
- [CO9: A saved batch was told of a gap once its producer was back in memory](co9-retry-from-before-a-recall.md)
- [CO10: After compaction, a retry was stored again over a newer value](co10-earlier-batch-taken-for-the-last.md)
- [LE22: One unreadable checkpoint stopped a start](le22-unreadable-checkpoint.md)
- [TD6: On full disks, sessions could not resume and transactions could not end](td6-full-disk-stops-readers.md)
- [CO3: A power cut during a rebuild left partitions waiting for the dead node](co3-power-cut-during-a-rebuild.md)
- [CO11: A new voter served with the original of a clone](co11-new-voter-serves-with-an-original.md)
- [A start hung while two threads initialized classes](start-hangs-in-class-initialization.md)
- [A witness did not cover a newcomer](witness-does-not-cover-a-newcomer.md)
- [J7: The copy of what a leader lacked was lost](j7-discarded-copy-is-lost.md)
- [J19: A recovery hid that two replicas differ](j19-recovery-forgets-the-digest.md)
- [J21: One wrong clock had an idle producer's retry stored again](j21-wrong-clock-hides-a-retry.md)
- [TL1: A keyed device that had left memory had its retries stored again](tl1-keyed-retry-after-compaction.md)
- [J35 to J54: Stalls that are still open](j35-open-stalls.md)
- [CO6: Many descriptions showed healthy partitions with no leader](co6-descriptions-fake-an-outage.md)
- [CO7: A retry got 503 when its leader's disk froze](co7-retry-refused-at-hand-off.md)
- [DE1: One returning subscriber kills the nodes](de1-returning-subscriber-kills-nodes.md)
- [DE10: First messages to new streams are refused for good](de10-first-messages-refused.md)
- [DE11: A full room locks out known sessions](de11-full-room-locks-out-known.md)
- [DE12: Adding partitions reorders a topic](de12-more-partitions-reorder-topic.md)
- [GO1: A message that is saved after partitions are added is overtaken](go1-late-message-is-overtaken.md)
- [DE13: A numbered message overtakes a plain one](de13-numbered-overtakes-plain.md)
- [DE14: An expired command arrives as fresh](de14-expired-command-sent-again.md)
- [DE15: Retained messages at QoS 2 come twice](de15-retained-qos2-twice.md)
- [DE16: An open transaction hides retained messages](de16-transaction-hides-retained.md)
- [DE17: With No Local, a repeat is stored twice](de17-no-local-stores-twice.md)
- [DE18: A restart begins wills' delays and sessions' expiry again](de18-restart-rewinds-delays.md)
- [DE19: One dead partition stops a shared subscription](de19-dead-partition-stops-share.md)
- [DE2, GU13: A crowd that asks for a large retained message kills a node](de2-retained-crowd-kills-node.md)
- [DE21: Some properties are acknowledged and never delivered](de21-properties-never-delivered.md)
- [DE3: Slow uploads evict each other, and none ends](de3-slow-uploads-evict-each-other.md)
- [DE4: A subscriber catches up on only 16 partitions a second](de4-wide-subscriber-crawls.md)
- [DE5: A will overtakes its device's last messages](de5-will-overtakes-last-messages.md)
- [DE6: A closed connection's messages follow the next one's](de6-closed-connection-overtakes.md)
- [DE7: An old will follows its device's return](de7-old-will-follows-return.md)
- [DE8: A will is dropped when its partition is down](de8-will-dropped-in-outage.md)
- [DE9: A device that subscribes again misses the retained message](de9-resubscriber-misses-retained.md)
- [DS1: A renamed stream keeps its old topics](ds1-renamed-stream-keeps-old-topic.md)
- [GU1: A pattern in ListTransactions stops a node](gu1-pattern-stops-nodes.md)
- [GU10: A name that begins with its fleet's could not be revoked](gu10-name-cannot-be-revoked.md)
- [GU11: A revocation by time missed a token from a fast clock](gu11-revocation-misses-fast-clock.md)
- [GU12: A rule by key refuses librdkafka's transactions](gu12-key-rule-refuses-transactions.md)
- [GU14: Refused batches hold readers back](gu14-refused-batches-hold-readers.md)
- [GU15: Filters of 30,000 levels kill a node](gu15-deep-filters-fill-heap.md)
- [GU2: Internal streams gave away denied ones](gu2-internal-streams-give-away.md)
- [GU3: A pattern in ListTransactions holds a node up](gu3-pattern-freezes-nodes.md)
- [GU4: Aliases, wills, subscriptions and properties escape the quotas](gu4-mqtt-escapes-quotas.md)
- [GU5: Resumed sessions pass the limit on subscriptions](gu5-resumed-sessions-pass-the-limit.md)
- [GU6: One user stops everyone's transactions](gu6-one-user-stops-transactions.md)
- [GU7, LE15: One SUBSCRIBE fills the heap, or breaks the links between nodes](gu7-subscribe-fills-heap.md)
- [GU8: Wills for a stream that is down hold up all others](gu8-wills-hold-up-wills.md)
- [GU9: One slow issuer stopped every fleet's keys](gu9-slow-issuer-holds-others.md)
- [J11: Dropping a recovered returned stream drops what it had lost](j11-drop-of-recovered-returned-stream.md)
- [J16: A paused node's message replaces a newer one](j16-paused-node-retains-old-value.md)
- [J24: A fenced producer's batch is stored](j24-fenced-batch-is-stored.md)
- [KA1: Aborted transactions fill the heap](ka1-aborts-fill-heap.md)
- [KA2: A late offset takes an acknowledged transaction back](ka2-late-offset-rewinds-transaction.md)
- [KA3: A compacted stream cannot be read up to an open transaction](ka3-compacted-read-before-open-transaction.md)
- [KA5: A cut swaps a committed message for an aborted one](ka5-cut-swaps-committed-message.md)
- [KA7: A search by time finds a marker](ka7-time-search-finds-marker.md)
- [KA8: One read_committed replay fills the heap](ka8-replay-fills-heap.md)
- [KA9: A partition that is down holds back another stream's readers](ka9-timed-out-transaction-holds-readers.md)
- [KA11: After a restore, a transactional producer is not refused](ka11-producer-hangs-after-restore.md)
- [J1: Java's commit overtakes its last messages](j1-java-commits-ahead-of-its-messages.md)
- [KA10: 7,000 offsets are fatal in a transaction](ka10-many-offsets-kill-transaction.md)
- [KA4: A full room is fatal to a known group's transaction](ka4-full-room-kills-transactions.md)
- [BU21: `from=TIME` begins with an earlier message](bu21-time-begins-too-early.md)
- [TD5: Two searches by time stop a node's other searches](td5-searches-hold-their-turns.md)
- [J12: Two late commits end the next transaction](j12-late-commits-end-the-next.md)
- [J15: A read after an acknowledged commit lacks it](j15-read-after-commit-lacks-it.md)
- [KA6: kafkajs cannot commit after its coordinator has moved](ka6-moved-coordinator-refuses-commit.md)
- [TI1: A commit is refused as fenced, and takes effect](ti1-fenced-commit-takes-effect.md)
- [TI6: kafkajs's commit times out while a participant is down](ti6-kafkajs-commit-times-out.md)
- [TD1: After an abort, a wide transaction is refused for ever](td1-wide-transaction-refused.md)
- [TD2: A message that is sent again is lost to its aborted copy](td2-resent-message-lost-to-aborted-copy.md)
- [TD3: A late retry joins the next transaction](td3-late-retry-joins-the-next.md)
- [TD4: An abort is acknowledged for a transaction that has committed](td4-abort-granted-after-commit.md)
- [LE1: MQTT used up a full disk's reserve](le1-state-eats-the-reserve.md)
- [LE10, LE11: A merge tears a committed transaction](le10-merge-tears-transaction.md)
- [LE12: Dropping a returned stream takes messages that nobody has seen](le12-drop-takes-unread.md)
- [LE13: Publishers at QoS 2 kill a node](le13-qos2-crowd-fills-heap.md)
- [LE14: QoS 2 waits for a stranger's partition](le14-qos2-waits-for-other-partition.md)
- [LE17: One dead partition of `__mqtt` stops clients that repeat a wildcard](le17-wildcard-holds-back-backlog.md)
- [LE18: One dead partition has connected clients' wills published](le18-dead-partition-dismisses-others.md)
- [LE19: A different message is taken for a repeat](le19-other-message-taken-for-repeat.md)
- [LE21: UNSUBSCRIBE drops deliveries that had begun](le21-unsubscribe-drops-begun-delivery.md)
- [LE23: An abort of nothing ends librdkafka's producer](le23-abort-of-nothing-is-fatal.md)
- [LE4: An issuer's new key drops wills](le4-new-key-drops-wills.md)
- [LE5: A full room drops accepted wills](le5-full-room-drops-wills.md)
- [LE8: A late CONNECT wipes a newer session](le8-late-connect-wipes-session.md)
- [LE9: One odd record hides the rest of its batch](le9-odd-record-hides-its-batch.md)
- [MQ3: A user with no rights fills MQTT's room](mq3-user-without-rights-fills-room.md)
- [MQ4: A renewed authority or a restated key drops wills](mq4-restated-key-drops-wills.md)
- [OP1: A removed node makes sessions skip messages](op1-removed-node-skips-messages.md)
- [OP10: Commands stayed with a paused first address](op10-commands-stay-with-paused-node.md)
- [OP11: A session skips a stream that a merge brings back](op11-session-skips-merged-stream.md)
- [OP12: A merge loses MQTT's sessions and retained messages](op12-merge-displaces-mqtt.md)
- [OP13: `keelson train` overwrote a file under a path with a space](op13-train-under-a-space.md)
- [OP14: An internal stream could not be unpinned](op14-internal-streams-stay-pinned.md)
- [OP15: The status dropped its fourth notice](op15-status-drops-notices.md)
- [OP2: A removed node refuses good clients for good](op2-removed-node-refuses-for-good.md)
- [OP3: Committed messages that a recovery aborted never come back](op3-committed-never-returns.md)
- [OP3b: A transaction that commits after its disks have returned is lost](op3b-commit-after-return.md)
- [OP4: A returned replica believes in numbers that were lost](op4-replica-believes-lost-numbers.md)
- [OP5: An append doubles keyed messages that were retried](op5-append-doubles-keyed-retry.md)
- [OP6: An append doubles retries that lie behind an open transaction](op6-append-behind-transaction.md)
- [OP7, RE1: A device is not told of its loss](op7-node-remembers-lost-numbers.md)
- [OP7b, RE2: Lost messages cannot be sent again](op7b-resend-stalls.md)
- [OP8: A reset takes a group back to an open transaction](op8-reset-rewinds-to-open-transaction.md)
- [OP9: `recover --read` prints aborted messages](op9-read-prints-aborted.md)
- [PU1: A starting node refused good certificates for good](pu1-starting-node-refuses-certificates.md)
- [PU10: A client that does not wait for its CONNACK loses its messages](pu10-hasty-client-loses-all.md)
- [PU11: A default Mosquitto bridge cannot connect](pu11-bridge-cannot-connect.md)
- [PU13: A negative serial number could not be revoked](pu13-negative-serial.md)
- [PU14: A chain in another order was refused](pu14-chain-in-another-order.md)
- [PU15: A subject with two attributes in one part named no device](pu15-subject-with-two-attributes.md)
- [PU16: A token with white space was taken for a password](pu16-token-with-white-space.md)
- [PU17: A token of 6.5 KB got 431 as a Basic password](pu17-long-token-as-password.md)
- [PU18: A property of CloudEvents gets a message refused](pu18-sequence-property-refused.md)
- [PU2: A restart strands common clients](pu2-restart-strands-clients.md)
- [PU4: A renewed authority shut its fleet out](pu4-renewed-authority.md)
- [PU5: An authority with an earlier one's name was ignored](pu5-authority-of-same-name.md)
- [PU6: One odd key spoiled an issuer's set](pu6-odd-key-spoils-set.md)
- [PU7: 250 fleets locked out every Java client](pu7-many-fleets-lock-java-out.md)
- [PU8: A long certificate was loaded, and then no node could rejoin](pu8-long-certificate.md)
- [PU9: A Mosquitto bridge drops most of a burst at QoS 2](pu9-bridge-drops-burst.md)
- [RE10: A lost number is called reused](re10-resend-called-reused.md)
- [RE4: A restored session uses a packet id that its client holds](re4-restored-session-reuses-packet-id.md)
- [RE7: A group skips the first messages of a stream that was made again](re7-group-skips-in-namesake.md)
- [ST2: With no healthy majority, the sound node ran out of heap](st2-uncommitted-entries-fill-heap.md)
- [ST4: Producers and partitions, each within its limit, killed nodes](st4-checkpoint-copies-producers.md)
- [ST7: Idle IDs keep out the transactions of known producers](st7-known-transactional-id-refused.md)
- [ST8: The status never warns of the room for transactional IDs](st8-status-omits-transactional-ids.md)
- [BU1: A cut names a point that has been deleted](bu1-cut-names-deleted-point.md)
- [LE2: Stalled cuts lose their points](le2-stalled-cuts-lose-points.md)
- [LE3: A backup that is unmounted is restored as empty](le3-unmounted-backup-is-empty.md)
- [BU2: A size limit counts values that compaction has replaced](bu2-size-limit-counts-replaced.md)
- [BU3: Turning uploads off erases a compacted stream's backup](bu3-uploads-off-erases-backup.md)
- [BU15: With uploads off, a restore forgets producers](bu15-uploads-off-forgets-producer.md)
- [BU5: A node with the old URL goes unnoticed](bu5-old-url-unnoticed.md)
- [BU6: A restart makes a mistaken retention final](bu6-restart-ends-undo.md)
- [BU8: A first transaction sets a stream's backup back](bu8-first-transaction-sets-back.md)
- [BU9: The status is healthy while the backup is 90 s behind](bu9-healthy-beyond-a-minute.md)
- [J25: A jump of offsets gives librdkafka a false error, and crashes kafka-python](j25-answer-with-only-an-empty-batch.md)
- [LE6: A new leader hides a stale backup](le6-new-leader-hides-backlog.md)
- [J6: A deleted stream comes back without its last messages](j6-deletion-loses-last-messages.md)
- [BU11: A deleted stream comes back without messages that were uploaded](bu11-restore-drops-uploaded.md)
- [J6b: A group loses its place in a restored stream](j6b-group-loses-its-place.md)
- [LE7: A deleted stream comes back with settings that had been replaced](le7-restore-has-old-settings.md)
- [LE16: The grace ends during a restore](le16-grace-ends-during-restore.md)
- [TA2: A jump of the clock ends a deletion's grace](ta2-clock-jump-ends-grace.md)
- [J27: A restore undoes a revocation that was done](j27-restore-undoes-revocation.md)
- [BU7: A restore loses old audit records](bu7-restore-loses-audit-records.md)
- [TA1: One wrong clock expired fresh MQTT messages](ta1-wrong-clock-expires-messages.md)
- [TB1: A session skipped what was saved after a new grant](tb1-session-skips-after-grant.md)
- [TE1: With the controller down, HTTP sent no challenge](te1-challenge-needs-controller.md)
- [TE2: A revocation by `FLEET:DEVICE` held only on upgraded nodes](te2-revocation-misses-old-nodes.md)
- [TE3: A token dated far ahead escaped a revocation by time](te3-token-dated-far-ahead.md)
- [TE4: One unacknowledged message made ended subscriptions count](te4-ended-filters-fill-session.md)
- [TF2: A session skipped the messages that a restore brought back](tf2-session-skips-restored-messages.md)
- [DE20: A clean start kept a shared subscription](de20-clean-start-keeps-share.md)
- [BU4: After a lost bucket, nothing is uploaded again](bu4-lost-bucket-stays-empty.md)
- [BU17: A restore has a copy's messages](bu17-copy-keeps-the-backup.md)
- [J2: A copy of the cluster deletes its history](j2-copy-deletes-history.md)
- [BU16: A new replica of a restored stream reports lost data](bu16-new-replica-misses-seed.md)
- [RE5: The status names an object that is back](re5-status-names-object-that-is-back.md)
- [PU3: A full bucket is never emptied](pu3-full-bucket-never-empties.md)
- [BU10: An old leader deletes what was brought back](bu10-old-leader-deletes-restored.md)
- [BU18: A restored cluster gives up its expired history](bu18-blip-drops-expired-history.md)
- [BU19: Deleting a damaged point does not help if a cut names it](bu19-cut-names-damaged-point.md)
- [BU20: A restore gives every partition its stream's fewest replicas](bu20-restore-takes-fewest-replicas.md)
- [PU12: Two S3 stores cannot be the archive](pu12-stores-cannot-be-used.md)
- [TC1: A recovery deletes a compacted stream's copies](tc1-recovery-deletes-copies.md)
- [TC8: What a returned stream loses does not return again](tc8-returned-does-not-return-again.md)
- [TC4: A restore loses a fresh append](tc4-restore-loses-fresh-append.md)
- [TC3: A full disk keeps archived segments](tc3-full-disk-keeps-single-segments.md)
- [TC6: A deletion says "0 B" of an archived stream](tc6-deletion-says-zero-bytes.md)
- [TG7: Hasty connections are granted in any order](tg7-hasty-connections-out-of-order.md)
- [TH2: A restore erases the backup of a compacted stream whose uploads are off](th2-restore-erases-backup-with-uploads-off.md)
- [TK2: A node that moves during an upgrade takes itself for a copy](tk2-moved-node-is-called-a-copy.md)
- [TJ4: A new node lets a copy delete the original's history](tj4-grown-copy-deletes-history.md)
- [TJ5: A bucket that is put back from a lagging replica has a hole](tj5-lagging-bucket-has-a-hole.md)
- [TJ7: A point in a lost bucket leaves a compacted stream with no backup](tj7-point-outlives-its-copies.md)
- [TH3: During an upgrade, changes to users are pending](th3-pending-during-upgrade.md)
- [TH1: `stream restore` tears a transaction](th1-restore-tears-transaction.md)
- [TE7: A displaced stream's retained messages are served as its namesake's](te7-displaced-retained-served.md)
- [TG1: Slow uploads shut out all larger messages](tg1-slow-uploads-shut-out-others.md)
- [TG2: In a rolling upgrade, QoS 2 is stored twice](tg2-qos2-twice-in-upgrade.md)
- [TG3: One plain message leaves numbered ones in single file](tg3-numbered-in-single-file.md)
- [TG4: Connections from before the raise have no fence](tg4-raise-leaves-connections-unfenced.md)
- [TG6: A steady reader of large messages is evicted](tg6-steady-reader-evicted.md)
- [J3 and others: What stays open after recoveries and retries](j3-left-open-after-recoveries.md)
- [OP7c: A device whose batch was lost in part is told to try again for good](op7c-half-lost-batch-stalls-device.md)
- [TE5: A merge brings back the administrator's first password](te5-merge-revives-first-password.md)
- [TE8: A merge deletes a fleet to which a key had been added](te8-merge-deletes-fleet.md)
- [TF1: While cleanup is paused, a deletion holds a transaction and the backup](tf1-marker-owed-to-deleted-stream.md)
- [TF3: A merge revives ended sessions, and publishes their wills](tf3-merge-revives-ended-sessions.md)
- [TF4: Nothing can end an open transaction of a displaced coordinator](tf4-displaced-transaction-stays-open.md)
- [TH4: An append that waits for a transaction holds up other streams](th4-waiting-append-holds-others.md)
- [BU12: The bucket brings back a deleted key](bu12-bucket-serves-deleted-key.md)
- [TI2: `stream restore` repeated messages at QoS 2](ti2-restore-repeats-qos2.md)
- [TI3: A grant goes by producers' timestamps](ti3-grant-goes-by-timestamps.md)
- [TI4: A wrong clock can still expire MQTT messages](ti4-wrong-clock-still-expires.md)
- [TI5: A revoked token worked again five minutes before its date](ti5-revoked-token-returns.md)
- [TK1: Compaction wrote a mark at level 5 that 0.4.0 misreads](tk1-mark-written-at-level-5.md)
- [TJ1: With an archive, a stream that was made again began at 0](tj1-archived-namesake-begins-at-zero.md)
- [TJ2: After a recovery, a read from 0 was out of range in a namesake](tj2-recovered-namesake-out-of-range.md)
- [TJ3: A stream whose only disk was lost leaves no end](tj3-lost-disk-leaves-no-end.md)
- [TJ6: A merge frees a displaced stream's offsets for its former name](tj6-merge-frees-displaced-offsets.md)
- [TK3: After a restore, lost messages whose keys had moved cannot be sent again](tk3-resend-refused-after-growth-and-restore.md)
- [MQ5: An old password outlives a change for one mechanism](mq5-old-password-outlives-change.md)
- [TH5: A follower's final point lacks saved messages](th5-final-point-lacks-saved.md)
- [TC2: A stream that a recovered controller lacks stays in the bucket](tc2-recovery-lacks-archived-stream.md)
- [J61: After a fast clock, a merge overwrites audit records](j61-merge-overwrites-audit-records.md)
- [J45, UE2: A starved consumer kept returning to a stuck node](j45-stuck-node-accepts.md)
- [J62: A large batch is never copied or repaired over a link of under 100 KB/s](j62-large-batch-on-a-slow-link.md)
- [A node in a minority said that it reached none of its peers](minority-reaches-no-peer.md)
- [TM1: In a stream that was made again, HTTP's first page is always empty](tm1-namesakes-first-page-is-empty.md)
- [TM6: A client that says DISCONNECT and returns at once has its will published](tm6-goodbye-then-return.md)
- [TN3: A merge keeps a revoked key if its fleet has changed since the recovery](tn3-merge-keeps-a-dropped-key.md)
- [TG5: Two new fields closed the links to nodes of 0.4.0](tg5-new-fields-close-old-links.md)
- [MQ6: A restore brings a subscription messages from before it was made](mq6-bookmark-forgets-starts.md)
- [LE20: After a recovery, an older message stays retained](le20-recovery-keeps-older-retained.md)
- [TC7: A follower that fills up while the bucket is down stays full](tc7-full-follower-stays-full.md)
- [TC5: A returned stream fills the disks](tc5-returned-stream-fills-disks.md)
- [OP5b: An append doubles what was sent again after partitions were added](op5b-append-doubles-retry-after-growth.md)
- [J20: An append doubles a retry that comes after it](j20-retry-after-append.md)
- [J17: A merge leaves a stand-in's reader out of range](j17-reader-of-a-stand-in.md)
- [J8: A first node that goes back to when it was alone acknowledges astray](j8-first-node-goes-back.md)
- [J9: A key has no value after a recovery passes over damage](j9-damaged-value-on-the-survivor.md)
- [J10: A cut-off node acknowledges messages of a stream that is being deleted](j10-acknowledged-during-a-deletion.md)
- [J13: A true retry gets 409 if its original is gone](j13-retry-of-an-expired-message.md)
- [J18: A delayed attempt at a refused message is stored later](j18-delayed-attempt-after-a-refusal.md)
- [J34: Behind a proxy, a node on loopback is open to DNS rebinding](j34-rebinding-behind-a-proxy.md)
- [J22: A half-stored batch keeps only each key's order if partitions are added](j22-half-stored-batch-and-growth.md)
- [TN5: Appended messages return again after `stream restore`](tn5-restored-stream-has-no-ledger.md)
- [TM7: Slow HTTP readers shut out every larger read on their node](tm7-slow-readers-shut-out-others.md)
- [TM9: The console's reset of a group is refused on an idle connection](tm9-console-reset-refused.md)
- [TM2: A shared subscription skips its backlog after `stream restore`](tm2-share-skips-after-restore.md)
- [TM3: A subscription at QoS 2 makes a restore drop unacknowledged messages](tm3-restore-drops-unacknowledged.md)
- [TM4: A grant replays a stream to a shared subscription](tm4-grant-replays-to-share.md)
- [TM5: A SUBSCRIBE that crosses a grant replays the stream](tm5-subscribe-crosses-grant.md)
- [TM8: A return that breaks before its CONNACK cancels a delayed will](tm8-broken-return-cancels-will.md)
- [TM10: A clean start that breaks before its CONNACK keeps its shares](tm10-broken-clean-start-keeps-share.md)
- [TN1: After a recovery, a session skips what followed a grant](tn1-recovery-hides-grant.md)
- [TN2: A restore skips partitions that a session never saw](tn2-unseen-partitions-are-skipped.md)
- [TN4: `stream restore` takes the final point of an earlier deletion](tn4-stale-final-point-wins.md)
- [TN6: An append is repeated after a restore](tn6-restore-repeats-append.md)
- [TN7: A backup is restored into a cluster of a lower level](tn7-restore-below-its-level.md)
- [J5: One partition with no leader stops the cuts](j5-leaderless-partition-stops-cuts.md)
- [TP1: `stream restore` gives saved offsets to a deposed leader's messages](tp1-unsaved-tail-takes-offsets.md)
- [TP2: A snapshot takes a full follower's only copy](tp2-snapshot-drops-only-copy.md)
- [TP3: A cluster restore tears a transaction whose marker is only in the bucket](tp3-site-loss-tears-restored-commit.md)
- [TP5: Given-up objects are passed over while the bucket is unmounted](tp5-unmounted-bucket-receipts-objects.md)
- [J14: A number that is reused with another partition's key goes unnoticed](j14-number-reused-with-another-key.md)
- [TQ1: After a second loss, a keyed device is not told of its hole](tq1-second-loss-untold.md)
- [TQ2: A resend from within a hole seals the rest of it](tq2-resend-seals-its-hole.md)
- [TO1: One old date hides what followed a grant](to1-old-date-hides-granted.md)
- [TO2: Changes for both mechanisms at once leave only one](to2-two-changes-delete-each-other.md)
- [TO3: A returned record that is dated ahead replaces newer retained messages](to3-returned-copy-replaces-newer.md)
- [TO4: A prompt append outruns the return of a retained message](to4-append-outruns-retained.md)
- [TO6: One lost node's return shuts out new sessions](to6-one-lost-node-shuts-out.md)
- [TO7: A grant replays a stream to a worker that was away](to7-grant-replays-to-returning-worker.md)
- [TO8: A grant replays a stream that a session had once missed](to8-unseen-range-never-ends.md)
- [TP4: TN6's fix drops a returned message, and is undone](tn6-restore-repeats-append.md)
- [TQ3: A stream whose only disk went back leaves too low an end](tq3-old-disk-leaves-a-short-end.md)
- [J4: A recovery that gives up a commit's decision leaves part of the transaction](j4-recovery-gives-up-a-decision.md)
- [KA12: kafkajs's `sendOffsets` fails while its coordinator is away](ka12-kafkajs-cannot-add-offsets.md)
- [TR4: A device's resend after a recovery stops nodes](tr4-resend-stops-nodes.md)
- [TR5: A producer is fenced by its own late InitProducerId](tr5-own-late-init-fences.md)
- [J41: A producer without idempotence is sent to a node that is full](j41-forwarded-producer-sent-to-full-node.md)
- [J42: librdkafka and coordinators' clients stay on the smaller side of a split](j42-clients-on-the-smaller-side.md)
- [J38: With the controller down, a restarted node lets no user in](j38-restarted-node-lets-nobody-in.md)
- [BU22: A recovery just after `stream restore` loses the last messages](bu22-recovery-after-stream-restore.md)
- [BU23: A replica that leaves takes the only copy of a lost object](bu23-replica-leaves-with-the-only-copy.md)
- [TQ4: A restored stream lacks what its given-up replicas had](tq4-deletion-drops-given-up.md)
- [TQ5: Beside nodes of 0.4.0, a device is not told of its loss](tq5-old-nodes-after-a-loss.md)
- [J44: A new device waits for a search of the log after each election](j44-new-device-waits-for-a-search.md)
- [TS1: A majority waited for each partition's copy in turn](ts1-copies-made-in-turn.md)
- [TU1: `node dead` lapsed, or was ignored by a deletion (and TU2)](tu1-dead-word-lapses.md)
- [TN8: `keelson tail -n` warned of a loss though it had read nothing](tn8-tail-across-a-jump.md)
- [MQ7: A quick refusal's CONNACK is lost](mq7-quick-refusal-is-lost.md)
- [MQ8: A DISCONNECT for a passing fault strands Mosquitto's clients](mq8-disconnect-strands-clients.md)
- [TT1: A backlog in a failing bucket holds up recent ones](tt1-bucket-holds-up-recent-backlog.md)
- [TS2: librdkafka's abort hangs after an earlier abort](ts2-second-abort-hangs.md)
- [TT2: kafka-python hangs in the first transaction after an abort](tt2-kafka-python-hangs-after-abort.md)
- [TT4: Spring commits a record twice after a long outage](tt4-spring-doubles-after-outage.md)
- [J54: In a mass start, a swamped node is taken for dead](j54-swamped-node-taken-for-dead.md)
- [J49: A node that reaches few others finds a relay late](j49-lone-node-finds-relay-late.md)
- [J50: Stalls that are over 5 s apart are never found](j50-rare-stalls-never-found.md)
- [J63: An unanswered call keeps a rebooted node from its link](j63-unanswered-call-delays-a-link.md)
- [TQ6: After a second recovery, a device gets 503 for good](tq6-second-loss-stalls-device.md)
- [TQ7: An append doubles a message at QoS 2](tq7-append-doubles-renumbered.md)
- [TU3: A `stream restore` that was given up revives its stream later](tu3-abandoned-restore-returns.md)
- [TU4: The status releases a backup that a deleted stream still needs](tu4-deleted-before-it-was-copied.md)
- [TZ1: A restore under another name is refused if a namesake changes](tz1-namesake-hinders-restore.md)
- [TZ2: The status claims the old folder for a stream that was copied](tz2-mark-outlives-the-copy.md)
- [TZ4: A stale restore loses messages if another used the stream's other name](tz4-stale-restore-by-another-name.md)
- [TU5: A cut just after `stream restore` tears a transaction](tu5-cut-before-the-marker.md)
- [BU24: A short page of a listing hides an object](bu24-short-listing-hides-a-point.md)
- [L2c: A write that frozen disks cannot save silences the controller](l2c-unsaved-delta-silences-controller.md)
- [TW1: A repeated SUBSCRIBE gives up a suspended delivery](tw1-subscribe-gives-up-qos2.md)
- [TT3: Kafka Streams kept the rows of a deleted stream (and TT5)](tt3-streams-keeps-deleted-rows.md)
- [TU6: A revocation was called done though the backup lacked it](tu6-revocation-not-backed-up.md)
- [TY1: kafkajs cannot commit during a rolling upgrade](ty1-kafkajs-fails-during-upgrade.md)
- [TW2: Two nodes that were declared dead let a deleted user in](tw2-dead-pair-lets-deleted-user-in.md)
- [TY2: An orderly restart can leave kafkajs's producer stuck](ty2-kafkajs-stuck-at-restart.md)
- [UC1: kafkajs's send succeeds without some of its messages](uc1-kafkajs-drops-a-retry.md)
- [VK3: kafkajs's retry goes to another partition, and is stored twice](vk3-kafkajs-retries-elsewhere.md)
- [UC2: After an abort, kafkajs's next commit lacks messages](uc2-kafkajs-commit-torn-after-abort.md)
- [UI1: kafkajs's send passes for the duplicate of another](ui1-kafkajs-reuses-a-number.md)
- [UI2: kafkajs's aborted message is committed after a pause](ui2-kafkajs-aborted-message-committed.md)
- [TV1: Replicas that stop while `stream restore` waits count as up](tv1-replicas-stop-during-restore.md)
- [TV2: A replica whose peers are away drops a deleted stream's last messages](tv2-lone-replica-drops-its-tail.md)
- [TV3: A young replica that restarts does not know its voters](tv3-restarted-replica-knows-no-voters.md)
- [TV4: An earlier recovery of the controller keeps a restarted replica from its final point](tv4-old-recovery-stops-final-point.md)
- [TV6: A replica leaves without looking for holes](tv6-unnoticed-hole-is-not-mended.md)
- [UA1: A replica that is moved away and back waits for a failing bucket](ua1-move-back-waits-for-bucket.md)
- [UA3: Deleting a stream does not always free the disk](ua3-deleted-stream-stays-on-disk.md)
- [UA4: Deleted records return to the bucket](ua4-deleted-records-return-to-bucket.md)
- [UD4: After a growth, a transaction holds back earlier messages](ud4-later-transaction-holds-back.md)
- [UB3: An InitProducerId that a proxy held fences the current producer](ub3-proxy-delivers-init-late.md)
- [UC3: A group's lag counts offsets below the stream's start](uc3-lag-below-the-start.md)
- [UD1: After the grace, `stream restore` brings back an empty stream](ud1-empty-restore-after-grace.md)
- [UD2: A restore by an earlier name loses added partitions](ud2-restore-by-earlier-name.md)
- [UD3: The status is healthy before a cut names late uploads](ud3-healthy-before-the-cut.md)
- [UH1: A deletion during an outage of the bucket is forgotten](uh1-outage-forgets-deletion.md)
- [UH2: A node is removed while a leaving replica has the only copy](uh2-removed-node-has-only-copy.md)
- [UH3: The cut after a lost bucket names lost points](uh3-cut-names-lost-points.md)
- [UH4: The status is healthy before lost points are back](uh4-healthy-before-points-return.md)
- [UE3: An absence can leave a node full](ue3-absence-leaves-a-node-full.md)
- [J60: A recovery of the controller holds up a large cluster](j60-recovery-stalls-large-cluster.md)
- [TV5: A resend in order is stored again where its device is forgotten](tv5-resend-in-order-is-stored-again.md)
- [TW3: After a recovery, a new worker gets the jobs from before a grant](tw3-recovery-replays-to-new-worker.md)
- [TZ3: A cluster that had given up its archive never finished a revocation](tz3-archive-given-up.md)
- [UA2: A forgotten device's retry was stored again while another partition was down](ua2-retry-beside-a-dead-partition.md)
- [UB1: A read got 404 for a stream that was being restored](ub1-stream-found-before-its-partitions.md)
- [UF1: A restored cluster never finishes copying its backup](uf1-copying-never-ends.md)
- [UG1: A Mosquitto bridge drops messages after a reconnect](ug1-bridge-drops-after-reconnect.md)
- [UF2: A restored partition uses a leader epoch again](uf2-restored-partition-repeats-an-epoch.md)
- [VR1 and VR2: A keyed device that one partition has forgotten cannot get on](vr1-forgotten-end-of-a-batch.md)
- [VS1: A keyed device's retry is stored again if only its last request's partition has forgotten it](vs1-last-request-forgotten.md)
- [UF3 and UF4: Stalls in the check of 0.5.0](../release-0.5.0-check.md)

## The bugs of 0.5.0, and of their fixes

Models found all of these.

- [The console of 0.5.0 gives wrong answers](console-wrong-answers.md)
- [MT1: a subscription has no place in an old stream](mt1-no-place-in-an-old-stream.md)
- [PA1 and PA2: A slow consumer never gets its backlog, or gets it in small pieces](pa1-slow-consumer-never-gets-its-backlog.md)
- [PA3, PA4 and PA7: Links depended on DNS at each dial](pa3-dns-outage-stops-writes.md)
- [PA5: A stream that was just made again says that it starts and ends at 0](pa5-remade-stream-says-zero.md)
- [PA6: A full disk stops a node that does not speak English](pa6-full-disk-in-german.md)
- [PK1: Damage in a packed file cost more than its block](pk1-damage-in-packed-files.md)
- [RA1: A stall during an orderly stop left no witness](ra1-stall-at-a-stop.md)
- [RA2: A burst stops all writes, well after it is over](ra2-burst-stops-writes.md)
- [RA3: A brief shortage of room stops a stream for good](ra3-brief-shortage-lasts.md)
- [Three assumptions about S3](s3-mismatches.md)
- [SC2: Devices were falsely told that their sessions were taken over](sc2-false-takeover.md)
- [A device that had just connected was taken for gone](grant-on-a-dying-lease.md)
- [A smaller Maximum Packet Size stranded exchanges at QoS 2](smaller-packets-strand-qos2.md)
- [A full leader used up its reserve](full-leader-eats-its-reserve.md)
- [A sync can miss a failed write](sync-misses-an-error.md)
- [SC1: The status said "all is well" while a replica was far behind](sc1-all-is-well-while-behind.md)
- [UF3: A sick leader did not withdraw beside a disk that was called slow](uf3-sick-leader-beside-a-slow-label.md)
- [US1: A burst of small messages over TLS was cut off, in silence](us1-small-burst-is-cut-off.md)
- [US2: A read with `?key=` gets another key's message](us2-unknown-parameters.md)
- [US3: Two slow disks of three are both `fit`](us3-two-slow-disks-are-fit.md)
- [US4: A drain fires the alert for lost leaders](us4-drain-looks-leaderless.md)
- [US5: A denial of a name with a space at its end denies nothing](us5-rules-that-match-nothing.md)
- [US6: A lag leaves out partitions, and counts skipped offsets](us6-lag-is-not-messages.md)
- [VD1: One full disk took a deleted stream's last messages from all its nodes](vd1-one-full-disk-drops-a-tail.md)
- [VD2: A coordinator denied a group's offset in a restored stream](vd2-coordinator-denies-restored-offset.md)
- [VH1: A rolling restart looks like two copies of the bucket](vh1-restart-looks-like-two-buckets.md)
- [QU1: A partition that opens late skips jobs](qu1-late-opening-skips-jobs.md)
- [QU2: A late opening went by timestamps, and a failed deletion repeated jobs](qu2-late-opening-goes-by-timestamps.md)
- [QU5: Dead letters let a user read and write streams without the right](qu5-dead-letters-lend-rights.md)
- [VH2: A loss of the bucket is known to one node only](vh2-loss-known-to-one-node.md)
- [VK1: One slow disk holds up kafkajs's whole backlog](vk1-slow-leader-holds-up-a-gateway.md)
- [VK2: kafkajs with a `rackId` stays with a dead follower](vk2-kafkajs-stays-with-a-dead-follower.md)
- [VK4: A read that is slow on every replica is never answered](vk4-slow-reads-chase-the-leader.md)
- [VT1: kafkajs's sound commit is refused after its gateway has changed](vt1-kafkajs-commit-refused-after-pause.md)
- [VW1: A raise during a checkpoint lets the earlier release take the folder for damaged](vw1-packed-segment-under-an-old-header.md)
- [The latest message of a key that has moved was a guess](latest-across-partitions.md)
- [KE1: An older message was given as the latest, once a later one had been removed elsewhere](ke1-removed-message-leaves-no-trace.md)
- [PK2: A repaired block hid the entries that replaced its own](pk2-repaired-block-hides-new-entries.md)
- [A partition that grows gave one node two votes](sp7-vote-beside-a-lost-one.md)
- [CM1, LS1: One node comes to lead everything](cm1-one-node-leads-everything.md)
- [NB1: A leader that takes nothing was not called stalled](nb1-a-leader-that-takes-nothing.md)
- [Defaults that kept less, nameless Kafka clients, and a billion reads a second](defaults-and-client-ids.md)

## The bugs of 0.6.0, and of their fixes

Models found these, on real processes, in the simulator or by reading.

- [AN1: A page's `endOffset` lies beyond an open transaction](an1-end-beyond-open-transaction.md)
- [BS1: Two shards of the benchmark loaded one stream, and called each other's messages corrupt](bs1-shards-load-one-stream.md)
- [CK1: The simulator took a copied jump for a wrong read](ck1-jump-in-a-copied-history.md)
- [CM2: One follower's hiccup floods the network for the other](cm2-hiccup-floods-the-network.md)
- [CN11: A disk that has recovered is called slow](cn11-quick-disk-called-slow.md)
- [CN2, CN7 and CN8: The console hid messages, a key and an expiry](cn2-console-hides-messages.md)
- [CN3, CN4, CN6, CN9 and CN10: The console misled in five small ways](cn3-console-misleads.md)
- [CN5: An absent session's "since" moves forward at a restart](cn5-since-moves-at-a-restart.md)
- [CS1: The right password is refused after its change](cs1-right-password-is-refused.md)
- [CS2: Compaction removed a partition's last message](cs2-last-message-compacted.md)
- [CS3, CS4, CS5: A credential that lapses is taken for a missing right](cs3-lapsed-credential-is-called-forbidden.md)
- [CZ1: With `--capacity 0`, a mildly slow disk kept its partitions](cz1-capacity-of-zero-hides-a-slow-disk.md)
- [DF1, DF2, DF3, OT2, OT7: Streams deleted by a rule that nobody chose](df1-reset-deletes.md)
- [DF4: `client disconnect` closed its own connection](df4-disconnects-itself.md)
- [DR9: A drain waits while its only target is slow](dr9-drain-to-a-slow-node.md)
- [DV1: Requests for the list of clients end a node](dv1-lists-of-clients-end-a-node.md)
- [DV10: A restarted node's sessions do not exist for the operator](dv10-sessions-vanish-after-restart.md)
- [DV11: An absent device's backlog is listed as 0](dv11-backlog-listed-as-zero.md)
- [DV12: Devices on slow links are cut off](dv12-slow-links-are-cut-off.md)
- [DV13: Messages that were skipped come after a grant](dv13-skipped-come-after-grant.md)
- [DV14: Just after a growth, a message overtakes its topic's backlog](dv14-growth-overtakes-backlog.md)
- [DV15: A new worker misses its share's backlog after a change of rules](dv15-new-worker-misses-backlog.md)
- [DV2: Slow devices stop another device's backlog](dv2-slow-devices-stop-a-backlog.md)
- [DV3: A new topic rule drops an absent device's backlog](dv3-new-rule-drops-backlog.md)
- [DV4: During a change of topic rules, old commands come again](dv4-rule-change-replays.md)
- [DV5: A stream that gets its name back is sent again](dv5-stream-under-two-names-replays.md)
- [DV6: A repeat across a new topic rule is stored twice](dv6-repeat-across-a-rule.md)
- [DV7: A late `end-session` drops a newer session](dv7-late-end-session.md)
- [DV8: A restore lacks a retained message that the interim stream replaced](dv8-restore-lacks-retained.md)
- [DV9: `end-session` does nothing for a client with no id](dv9-end-session-without-id.md)
- [DX1: A command comes on another topic than it was published to](dx1-command-on-another-topic.md)
- [DX2: A backlog loses its order when a rule is taken back](dx2-rule-taken-back-reorders.md)
- [DX3: A repeat at QoS 2 is stored where no subscriber reads](dx3-repeat-stored-where-nobody-reads.md)
- [DX4: A new rule brings a connected device records from before its subscription](dx4-connected-device-gets-old-records.md)
- [DX5: A repeat at QoS 2 is stored twice after an upgrade and a new rule](dx5-repeat-across-upgrade-and-rule.md)
- [FW1: A former stream's writers pose as a topic to a shared subscription](fw1-former-stream-poses-to-workers.md)
- [FW2: A stop drops the count of wrong passwords](fw2-stop-drops-wrong-passwords.md)
- [GW1: A restore from the bucket brings a later subscription older messages](gw1-bookmark-brings-older-messages.md)
- [GW2: Sessions that have left keep others from subscribing](gw2-departed-sessions-fill-the-room.md)
- [HS1: A restore takes an earlier stream of that name](hs1-earlier-namesake-is-restored.md)
- [J26: Takes and elections counted towards `retention.bytes`](j26-commands-count-as-messages.md)
- [J28, J31, J32, K17: Leaks that are left open](j28-leaks-left-open.md)
- [J29: The guessing of passwords leaves no record](j29-guessing-leaves-no-record.md)
- [J33: Audit records are lost with their node](j33-audit-records-lost.md)
- [K1: A recovery or a restore lost a letter, and kept its job given up](k1-lost-letter.md)
- [K10: An absent session misses messages after 16 changes of rules](k10-openings-are-forgotten.md)
- [K11: A group at `latest` read a leaderless partition from its start](k11-start-without-a-leader.md)
- [K12: A queue's reset or deletion could fail half way](k12-deletion-fails-half-way.md)
- [K13: A spare is shown as a voter before its swap has ended](k13-spare-shown-too-soon.md)
- [K14: Two checks at once both say "safe"](k14-two-checks-say-safe.md)
- [K15, K39: A group is told of no offset while its stream is deleted](k15-hidden-stream-has-no-offset.md)
- [K16: A late grant brought back a right that had been removed](k16-late-grant.md)
- [K17: One user could have all others' new queues refused](k17-one-user-fills-the-room-for-queues.md)
- [K18: After a recovery, an open transaction holds its readers until an operator decides](k18-doubt-has-no-timeout.md)
- [K2: A letter lacked its job's copy, and did not say so](k2-empty-letters.md)
- [K20: A drain waits while a spare stands in for a frozen disk](k20-drain-beside-a-frozen-node.md)
- [K21, K36: Leaders move with no fault](k21-leaders-move-with-no-fault.md)
- [K23, E8: A rebuild slows publishes, and no test bounds that](k23-rebuild-slows-publishes.md)
- [K24: A mild fault is borne for as long as a peer waits for a trial](k24-mild-fault-waits-for-a-trial.md)
- [K28: Java's consumer throws when it meets a restored cluster](k28-java-throws-at-a-new-cluster.md)
- [K31: A key's latest message was called uncertain for no reason](k31-latest-is-uncertain-in-a-hand-off.md)
- [K4: One bad bit in the last copy of a packed segment lost its whole block](k4-flipped-bit-spoils-a-block.md)
- [K4b: Mending a flipped bit stopped the node](k4b-mending-a-bit-stops-the-node.md)
- [K5: A will is published after a DISCONNECT that a fault has lost](k5-will-after-a-lost-disconnect.md)
- [K9, RD1: After a loss, a device is sent back further than it lost](k9-gap-names-too-early-a-number.md)
- [KC1 and PB6: A client is sent to a gateway that does not serve it](kc1-gateway-refuses-other-versions.md)
- [KC2: Kafka's tool plans four replicas beside a spare](kc2-plan-has-four-replicas.md)
- [KC3 and KC5: A consumer gets nothing from a partition that is a little further away](kc3-far-partitions-starve.md)
- [KC4: A kafkajs send of over 16 MiB always fails](kc4-large-send-is-cut-off.md)
- [KC6: One kafkajs consumer that pauses and resumes shuts others out](kc6-polls-outlive-cursors.md)
- [KC7: One slow disk makes an older client's sound commit fail](kc7-moved-coordinator-refuses-a-commit.md)
- [KC8: kafkajs consumers of large messages are told "not the leader"](kc8-busy-leader-rebalances-kafkajs.md)
- [KC9: A commit just after a recovery is acknowledged, and is torn](kc9-commit-just-after-a-recovery.md)
- [KE2: Many searches at once for large messages got 503](ke2-many-searches-get-503.md)
- [KX1: After one failure, a producer's earlier events are all refused](kx1-earlier-events-are-all-refused.md)
- [L19's rest: After `--overrule` a stream has no leader, and the status does not say to recover](l19-no-leader-after-an-overrule.md)
- [LD1, SR1: One rack acknowledges messages alone](ld1-one-rack-acknowledges-alone.md)
- [LD2: kafkajs's `sendBatch` succeeds without one topic](ld2-kafkajs-splits-a-batch.md)
- [LD6: Large jobs in a stalled partition stopped other partitions' takes](ld6-stalled-jobs-fill-the-outlet.md)
- [LD7: An undone retention does not give a queue its jobs back](ld7-undone-retention-skips-jobs.md)
- [LM1, LM2: Two slow disks are hidden late, and so is one with many replicas](lm1-two-slow-disks.md)
- [LM3: The load generator did not say that nodes refuse its connections](lm3-refused-connections.md)
- [MX1: Busy producers kept a dead node's replicas from being rebuilt](mx1-changing-room-stops-repairs.md)
- [NC1: Kafka Streams counted messages twice after a restore (and NC2)](nc1-streams-keeps-lost-rows.md)
- [NR1: A crowded node dropped a deleted stream's offsets](nr1-narrowed-room-drops-offsets.md)
- [NR2: A spare could lack more than the membership said](nr2-spare-starts-later-than-named.md)
- [NR3: On a crowded node no consumer could join its group](nr3-crowded-node-stops-groups.md)
- [NS1: Commands fail while a crowd signs in](ns1-commands-fail-in-a-crowd.md)
- [NS2: A crowd that leaves at once stalls its node](ns2-crowd-that-leaves-stalls-its-node.md)
- [OT1, LD3: A deleted stream was dropped as if the bucket had it](ot1-dropped-with-no-copy.md)
- [OT3: A node that was away kept an erased stream's files](ot3-erased-stream-stays.md)
- [OT4, SR8: Returned messages are out of order beside a spare](ot4-returned-out-of-order.md)
- [OT5: A restored cluster was healthy before it had a backup](ot5-restored-and-healthy.md)
- [OT6: A disk that comes back with a commit neither ends the doubt nor returns the messages](ot6-returning-commit-ends-no-doubt.md)
- [OT8: `recover --read` prints given-up messages twice](ot8-read-prints-twice.md)
- [OX1: The commands of 0.6.0 failed in the middle of an upgrade](ox1-old-commands-fail-before-the-raise.md)
- [OX2: A restore revived the administrator's replaced password](ox2-restore-revives-a-replaced-password.md)
- [OX3: Dead letters expired though the default policy kept all](ox3-dead-letters-ignore-an-empty-policy.md)
- [OX4: During an upgrade, a reset at an upgraded node still kept less](ox4-reset-reaches-an-older-controller.md)
- [OX5: A settings file for the commands stopped the demo](ox5-commands-file-stops-local-nodes.md)
- [PB1: After a quick restart, jobs stayed locked for nobody](pb1-locks-after-a-restart.md)
- [PB2: Java 4.4's workers stayed with a dead leader](pb2-workers-stay-with-dead-node.md)
- [PB3: Java 4.4's worker kept a guessed leader for good](pb3-worker-keeps-guessed-leader.md)
- [PB4: A job was sent after its acceptance was answered](pb4-jobs-behind-an-acknowledgment.md)
- [PB7, SG4: Packing stopped, and said nothing](pb7-photo-stops-packing.md)
- [QE1: Renewals of jobs that were never given filled the heap](qe1-renewals-fill-the-heap.md)
- [QE10: After a recovery of the controller, dead jobs got no letter](qe10-recovery-drops-letters.md)
- [QE11 and PB5: A read quota made workers repeat jobs](qe11-quota-delays-acknowledgments.md)
- [QE13: Abandoned takes ended a node](qe13-abandoned-takes.md)
- [QE14 and QE15: A queue outlived its group, and a start by age took in older jobs](qe14-late-opening-outlives-its-group.md)
- [QE2 and QU3: An added partition's jobs waited and expired uncounted](qe2-added-partition-uncounted.md)
- [QE6 and QE4: A stale tag removed a dead-letter stream, or deleted a queue](qe6-stale-tags.md)
- [QE7, LD5 and K19: Caches, deleted streams and dying jobs took what live jobs need](qe7-room-for-queues.md)
- [QE8 and RC6: While the bucket was away, one old job stopped its queue](qe8-old-job-stops-its-queue.md)
- [QE9: After a restore, a queue skipped new jobs](qe9-restore-skips-jobs.md)
- [QX1: On slow disks, a job died that no worker had been given](qx1-job-dies-unseen.md)
- [QX2: Receipts for dead letters made the status ask for memory](qx2-receipts-fill-the-room.md)
- [QX3: A released job that was slow to read never came again](qx3-released-job-starves.md)
- [QX4 and QX5: A changed password stopped a node, or was called a missing right](qx4-new-password-stops-a-node.md)
- [QX6: During an upgrade, a new group began with expired jobs](qx6-old-door-counts-expired-jobs.md)
- [RC1, EO1: `endOffset` goes back](rc1-end-offset-goes-back.md)
- [RC3, QE3: Overlapping long transactions hide a partition's end](rc3-long-transactions-hide-the-end.md)
- [RC4, RC5, QE5, QE12: Reads by key beside open transactions](rc4-reads-by-key-never-complete.md)
- [RE2: A drain beside a slow disk puts two replicas in one rack](re2-drain-doubles-a-rack.md)
- [RE3: A replay read the log again for each long transaction](re3-replay-reads-the-log-again.md)
- [RO1: A lost message that is sent again follows later ones of its key](ro1-resent-message-follows-later-ones.md)
- [RS1: After a restore and a recovery, the status names a missing object that nothing needs](rs1-seed-named-as-missing.md)
- [RX1: One disk returns the messages of a long transaction twice](rx1-one-disk-returns-a-transaction-twice.md)
- [RX2: After the operator's decision, a disk without the marker never returns its messages](rx2-decided-doubt-holds-a-file-up.md)
- [RY1: A search for markers need never end in a busy stream](ry1-scan-follows-a-moving-end.md)
- [RY2: One full disk leaves a recovery with no plan](ry2-full-survivor-stops-the-plan.md)
- [SG1, SG3, SG5: One unreadable sector stopped its node, or was never mended](sg1-bad-sector-stops-node.md)
- [SG10: A task for the end of a turn could outlive that turn](sg10-task-outlives-its-turn.md)
- [SG11: Other state kept a known producer's transactions out](sg11-other-state-stops-transactions.md)
- [SG2: What only the bucket has was counted at its unpacked size](sg2-bucket-counted-unpacked.md)
- [SG4b: A batch of over 2 MiB went to the bucket unpacked](sg4b-long-batch-unpacked-in-the-bucket.md)
- [SG6: A burst of publishes ended a node whose rooms were full](sg6-burst-ends-full-node.md)
- [SG7: Rooms that were full at once did not fit in the heap](sg7-rooms-pass-the-heap.md)
- [SG8: A stale block stood in for newer entries](sg8-stale-block.md)
- [SG9: Messages of 8 MB ended a small node that was full of state](sg9-large-messages-end-a-full-node.md)
- [SP1: Publishes wait for a spare that fails just after it got its vote](sp1-spare-and-compaction.md)
- [SR10: A spare that has grown keeps its node's disk full](sr10-spare-keeps-a-disk-full.md)
- [SR2: One slow disk makes every stream refuse new producers](sr2-spares-use-up-the-room-for-producers.md)
- [SR4: A node with an empty disk says `healthy`](sr4-healthy-with-an-empty-disk.md)
- [SR5: A spare copies a history for which it has no room](sr5-spare-fills-its-disk.md)
- [SR6, LD4: A recovery drops what a surviving spare has](sr6-recovery-drops-a-spare.md)
- [SR7, SR3: A slow replica never gets a vote back](sr7-dead-voter-keeps-its-vote.md)
- [SR9: A recovery drops the offsets and sessions that only a spare has](sr9-spare-beyond-a-gap.md)
- [SX1, SX2, SX4: What the fixes for racks and room broke](sx1-rack-rule-stops-an-even-split.md)
- [TL1: `keelson recover` gives up a restored stream that is only being downloaded](tl1-recovery-during-a-download.md)
- [TL2: A restore locked the new administrator's password out](tl2-restore-revives-the-old-administrator.md)
- [TL3: A second returned stream uses the first one's offsets again](tl3-second-returned-stream-reuses-offsets.md)
- [TL4: A node that "holds nothing" is removed with the only copy of saved messages](tl4-drained-node-holds-the-only-copy.md)
- [TL5: A restore took a rehearsal's folder without asking](tl5-restore-takes-a-rehearsal.md)
- [TL6: A drain that cannot fit its rack is accepted](tl6-drain-that-cannot-fit-its-rack.md)
- [UG1: A true retry gets an error once compaction has removed its original](ug1-retry-after-compaction.md)
- [UR1: The guide's worker accepted jobs that it never ran](ur1-worker-runs-null.md)
- [UR10: A backlog that could not be read looked empty and new](ur10-unreadable-backlog-looks-empty.md)
- [UR11: A waiting take gave a message of a stream that its user may not read](ur11-take-under-another-name.md)
- [UR2 and RC2: Workers got aborted messages](ur2-aborted-jobs.md)
- [UR3 and CN1: A stream's rate of reads was up to a thousand times too high](ur3-reads-count-whole-batches.md)
- [UR4, UR5: A key changed with the locale, or with how its file was saved](ur4-no-locale-and-marked-files.md)
- [UR6: After `stream restore`, Prometheus's lag counted messages that were read](ur6-lag-after-a-restore.md)
- [UR7, UR8: A retention that was given did not count](ur7-settings-silently-ignored.md)
- [UR9: A queue that starts at `earliest` was shown as `latest`](ur9-start-shown-as-latest.md)
- [WD1: A will is published after a DISCONNECT](wd1-will-after-disconnect.md)
- [XC1: A subscription to a stream that has grown waits for a commit](xc1-subscription-waits-for-a-commit.md)
- [XC2: A drain never ends while its node has spares for a slow one](xc2-drain-waits-for-its-spares.md)
- [YT1: A given-up node is removed in the moment of its return](yt1-removed-as-it-returns.md)
- [YT2: Messages that an undoing has brought back vanish again](yt2-undone-deletion-vanishes-again.md)
- [ZS3: Beside two slow disks, a description shows no leader](zs3-no-leader-beside-two-slow-disks.md)

# Suspicions and contradictions that the tests of 0.4.0 left

The testers were models. This is what became of what they suspected without showing it.

## Suspicions

| id | suspicion | verdict |
|---|---|---|
| J56 | A group read nothing for 125 s, and librdkafka called a live topic unknown. | **Not reproduced** in [the earlier trials](leads.md). Twelve more recorded runs, with 226 faults, lost nothing. Nobody searched their clients' logs for these symptoms. |
| J57 | A fetch sends what it had read ahead from before the start offset. | **Refuted** by reading: `FetchCursor.unwatch` drops it with the reader. |
| J58 | Three damaged replicas of a compacted partition may not mend each other. | **Not reproduced** in the earlier 17 arrangements. No more were tried. |
| J59 | A peer's malformed batch stops a groups' partition, and peers' frames have no budget. | The first takes [a node that lies](../docs/security.md#between-nodes), which no promise covers. The second is N30. |
| J60 | A recovery stalls a large cluster. | **Real, and short.** Five real nodes with 60,000 partitions shared four busy cores, in one run. A healthy stream's longest publish took 31 ms before, 124 ms during a plan, and 2.0 s during the controller's recovery, when one of 915 was refused or timed out. No merge was tried at that size. |
| J61 | After a fast clock, a merge drops audit records. | Real, and [fixed](bugs/j61-merge-overwrites-audit-records.md). |
| J62 | A large batch is never copied under 100 KB/s. | Real, and [fixed](bugs/j62-large-batch-on-a-slow-link.md). |
| J62 | A repair crawls behind leaderless moves. Set-aside files are not freed for a waiting write. | Both are real. [The first is fixed](bugs/j62-large-batch-on-a-slow-link.md), and a fix for the second was undone. |
| J62 | A node can rejoin once 4,096 others have been removed. | Real by reading. It joins as a new node, with no replicas. |
| J64 | Devices' certificates need the launcher's `--add-opens`. | **No bug today.** `bin/keelson` is the only documented way to start a node, and `DeviceIT` fails on a JDK that renames the field. |

## Suspicions about MQTT and rights

| suspicion | verdict |
|---|---|
| 240 connections with no rights and 256 shared subscriptions each delay others by a minute. | Mended by [GU4](bugs/gu4-mqtt-escapes-quotas.md) and [MQ3](bugs/mq3-user-without-rights-fills-room.md). In one run on three real nodes and four busy cores, another user's 952 publishes took 7 ms at the median and 2.3 s at most. |
| A user with no rights, or a revoked device, fills the sessions' room. | Real, and fixed: [MQ3](bugs/mq3-user-without-rights-fills-room.md). |
| A message that differs only in a property `keelson-x` passes for a repeat. | Real, and fixed: [LE19](bugs/le19-other-message-taken-for-repeat.md). |
| A message at QoS 2 is in no budget while its session is saved. | Real, and fixed: [LE13](bugs/le13-qos2-crowd-fills-heap.md). |
| A restart while an issuer is away drops wills, and so does a token's expiry. | Real, and fixed: [LE4](bugs/le4-new-key-drops-wills.md). |
| A denial of `STREAM.returned` is ignored, and displaced streams escape denials. | Real, and fixed: [GU2](bugs/gu2-internal-streams-give-away.md). |
| A subscriber at QoS 2 that reads nothing is closed with no reason, on large messages. | **Not reproduced.** On real nodes of 256m, one got messages of 1 to 7 MB after 8 s of silence. Messages that await a save are now charged to `mqtt_inboxes`. |
| A session that is owed a wildcard's retained messages gets no backlog. | Real, and fixed: [LE17](bugs/le17-wildcard-holds-back-backlog.md). |
| After UNSUBSCRIBE, a message at QoS 2 gets only its PUBREL. | Real, and fixed: [LE21](bugs/le21-unsubscribe-drops-begun-delivery.md). |
| Wills for a dead stream hold up others, and a full room drops a retained will. | Real, and fixed: [GU8](bugs/gu8-wills-hold-up-wills.md) and [LE5](bugs/le5-full-room-drops-wills.md). |
| A CONNECT in a paused node wipes a later session. | Real, and fixed: [LE8](bugs/le8-late-connect-wipes-session.md). |
| A publish at QoS 2 waits for a stranger's dead partition. | Real, and fixed: [LE14](bugs/le14-qos2-waits-for-other-partition.md). |
| `mosquitto_sub` in MQTT 5 exits at a stopping node. | Real, and fixed: [MQ8](bugs/mq8-disconnect-strands-clients.md). |
| A key in PKCS #1 or with a password gets a misleading message. | Real, and fixed: [PU8](bugs/pu8-long-certificate.md). |
| A renewed authority in a second fleet frees devices of their revocations. | Real, and fixed: [PU4](bugs/pu4-renewed-authority.md). |
| `--name-from uri` takes no SPIFFE name. | **A stated limit.** [A name](../docs/devices.md) has no slash, which would separate a rule's stream from its key, and a topic's levels. |

## Suspicions about the bucket

| suspicion | verdict |
|---|---|
| A deletion and `stream restore` soon after an undone trim take the start forward again. | Real, and [fixed](bugs/le7-restore-has-old-settings.md). |
| `stream restore` has old settings, and knows no stream under 15 s old. | Real, and fixed with it: `DeletedStreamTest.aStreamThatNoSnapshotHadComesBack`. |
| The age of a backlog, and of the last cut, begins again with each leader. | Real, and [fixed](bugs/le6-new-leader-hides-backlog.md). `SoundBackupTest.aNewControllerKnowsHowOldTheLastCutIs` has the cut. |
| The grace ends between a restore's plan and its commit. | Real, and [fixed](bugs/le16-grace-ends-during-restore.md). |
| If cuts fail for a whole grace, the last cut's points are deleted. | Real, and [fixed](bugs/le2-stalled-cuts-lose-points.md). |
| An unmounted backup is restored as empty. | Real, and [fixed](bugs/le3-unmounted-backup-is-empty.md). |
| A recovery just after `stream restore` ignores final points and seeds. | Real, and [fixed](bugs/bu22-recovery-after-stream-restore.md). |
| A stream is deleted or moved while the bucket has holes. | Real, and [fixed](bugs/bu23-replica-leaves-with-the-only-copy.md). |
| A consumer of 1,102 partitions stalls after a second restore. | **Not reproduced,** in one run of three real nodes and a folder on two busy cores. librdkafka read all of 1,100 partitions once: in 19 s after a first restore, with one upload in each, and with two in 44 s after a second and 24 s after a third. That is slow for so little, and was not traced. |

## Leads about Kafka's clients and transactions

| lead | verdict |
|---|---|
| A close that waits behind unread bytes defeats the check for late batches with no producer ID. | **Real by reading,** and outside the promises: see [N37](bugs/n37-late-batch.md). It did not show for six producers in one run. |
| `UNKNOWN_PRODUCER_ID` has no start offset, so Java retries until its delivery timeout. | **Real by the client's source, and left.** Given a start beyond its last acknowledgment, Java renumbers within the transaction, and could commit a late batch. The timeout costs only time, and takes a late batch with one of the transaction's numbers. |
| `NOT_ENOUGH_REPLICAS_AFTER_APPEND` is listed as "not stored". | **Gone.** No node gives that error since [J24](bugs/j24-fenced-batch-is-stored.md)'s fix. |
| A transaction's offsets are all applied in one cycle of the control loop. | **Real by reading, and left.** The work is linear in the group's pending offsets, and 7,000 commit on real nodes. Far more were not tried. |
| J25's false error also comes in a compacted stream whose last marker has gone. | **Not reproduced** in 50 reads. [J25's fix](bugs/j25-answer-with-only-an-empty-batch.md) does not depend on why a batch is empty. |
| Transactions over 5,000 to 10,000 partitions stall, since their markers have no window. | **The stall is real, but it needs no markers.** Three nodes at `--memory 256m` and their client shared three cores. 127 commits and 116 aborts of 10,000 partitions took about 0.7 s each, and 7.5 s at most. On one core both stalled for two minutes, but so did plain writes to those partitions, in 3 of 3 runs. Starved nodes stand still and lose their partitions, and the elections starve them further ([J48](bugs/j35-open-stalls.md)). |

## Where the guides disagreed

| | the two statements | settled |
|---|---|---|
| 1 | After an unnoticed rollback a message is kept, or can be lost. | It can be lost (L2). The guarantees now say when it is kept. |
| 2 | Set-aside files are never deleted, or version 0 goes. | None is deleted. What a snapshot replaces is a `discarded` file, and the guides now say so. |
| 3 | No promise depends on a clock, yet a retry is found only if clocks agree. | The promise stands, and the other is the bug J21. |
| 4 | Upgrades roll, yet 0.3.0 below level 4 cannot. | The promise is about the previous release. That is now 0.4.0, which always rolls. |
| 5 | A restore uses no offset again, yet a new stream does. | Mended at level 6 (J17). A stream with uploads off still has no backup, as its owner asked. |
| 6 | An error means not stored, yet a fenced batch can be read. | Mended ([J24](bugs/j24-fenced-batch-is-stored.md)). |
| 7 | `endOffset` is beyond every saved message, or stops at an open transaction. | The HTTP guide was corrected. |
| 8 | A slow disk causes no error, yet Java producers need retries. | Only idempotent producers are sent on (`ProduceApi.shouldGoElsewhere`), and Java does not let those turn retries off. The advice was wrong. |
| 9 | A restarted process takes part within a second, yet a start takes a few. | The second counts from when its folder is open. To open it sooner is work on speed. |
| 10 | Clients notice nothing of a raise, yet keys change partitions. | The upgrade guide was corrected. |
| 11 | Which files an operator may delete. | The guide to incidents was corrected. |
| 12 | 80 replicas for each MiB, or 43. | 80 holds from the default memory up. The table of limits now has both. |

# The outside check of 0.4.0

A model that wrote none of Keelson made and ran this check, on 2027-01-08. It recorded what clients sent and got back while real nodes failed, and held the record against [the promises](../docs/guarantees.md).
Its scripts are not in this repository. [An earlier check](release-0.3.0-check.md) covers what is older than this release.

**No saved message was lost, moved or doubled, and no aborted transaction was read.** One transaction was partial, because [its client committed early](#the-repeat-after-the-last-fix). Promise 20's 5 s held under a light load, and was missed on saturated cores. One run failed, with [an outage of 20 s](#what-it-found).

## The method

One command runs three clusters on one machine, with `--memory 384m`. The first two have racks, and an ext4 volume for each node, so a power cut drops what was not fsynced.

| cluster | faults, in a shuffled order |
|---|---|
| three nodes, with a folder as the bucket | kills, orderly stops, pauses, cuts, slow and frozen disks, two frozen at once, power cuts of one node and of all, a wiped disk, flipped bits in the bucket, a reboot beside a dead node, and a disk put back to its last orderly stop while its witness is paused |
| five nodes, with MinIO | kills, pauses, cuts, slow and frozen disks, a power cut of all, wiped and old disks, a stalled bucket, added partitions, a reboot and a power cut beside a dead node, and an old disk while the only other copy is paused |
| three secured nodes | Devices with certificates are revoked while a node is dead, paused, cut off or frozen, or just before it gets an old folder or all restart. |

The first two are then destroyed under load, restored from the bucket, loaded again and judged again. Their archived streams keep 3 s on the nodes, so old messages come from the bucket.

| protocol | clients |
|---|---|
| Kafka's transactions | Java 4.4 (KIP-890), Java 3.9 and librdkafka 2.0.2 write to ordinary, archived, compacted and expiring streams, with tombstones and offsets. They crash, are replaced while they run, and wake after being replaced. A proxy delivers some of their requests up to 10 s late. Streams and two copiers run exactly once, with paused and killed members. |
| the rest of Kafka's | librdkafka publishes. It and Java read with `client.rack`, and one reader keeps seeking. The check's own client asks for end offsets and commits a group's. |
| HTTP | Python's `http.client` publishes with and without numbers, gives requests up, repeats old ones, and reads pages and events. |
| MQTT | Paho publishes at QoS 2. The check's own client, which sees each packet, does the rest in 3.1.1 and 5. |

Keys, sizes and bursts are uneven. Other producers of all three protocols share the transactions' partitions.
After each verdict, 55 faults are planted in the record, one at a time and at least one for each of the 44 checks. All were found.

## The result

This is **3041405b**, with 35 faults and 8 revocations. It took 13 minutes on eight cores, which it saturated. Counts are from before the restore, but for promise 30.

| promise | what was recorded | verdict |
|---|---|---|
| 1, 7, 26: a saved message is kept | acknowledgments: 64,435 over Kafka's protocol, 16,350 over HTTP and 11,601 over MQTT | held |
| 2: at its offset, with no gaps, through any node | 94,534 acknowledged offsets, and 112,100 messages at the end | held |
| 2, 8, 29: readers get that, undamaged, from disk or bucket | 383,553 reads, and 138,257 messages that readers had to reach | held |
| 2: compaction keeps latest values and deletions | 5,151 keys, and the final state of three readers | held |
| 2, 13: nothing expires early, and the start never goes back | 328 start offsets | held |
| 3, 26: stored once, in its producer's order | 106,624 messages, and 201 retries of saved ones | held |
| 4: a refusal stored nothing | 151 refusals over HTTP | held |
| 5: no acknowledgment without a majority | 101 publishes to two frozen disks | held |
| 6: offsets are never stale | 6,652 end offsets and 1,684 of a group's | held |
| 16: a stream stays made, or deleted | 69 streams | held |
| 20: writes within 5 s of a reboot | six reboots under a light load, in a separate run: 2.9 to 3.3 s from the launch | held |
| 20, on saturated cores | three reboots: 10.0, 10.5 and 16.7 s from the first answer of the node | **missed** |
| 21: a follower gives the same messages | 25,629 reads while librdkafka said that it was at one | held |
| 22: a commit is whole, with its offsets | 6,240 commits, 53 more in doubt, and 3,084 offsets | held |
| 22: pipelines are exactly once | 12,526 messages through Streams, 12,526 through librdkafka and 12,034 through Java | held |
| 23: nothing aborted or open is read | 12,047 stored messages of aborted transactions, against all reads in three protocols | held |
| 24: a fenced producer commits nothing | 199 producers that were replaced | held |
| 24: an abandoned transaction ends | in the separate run, a timeout of 6 s held readers for 6.1 s, and for 10.3 and 10.4 s when the coordinator was killed | held |
| 25: the sender is named, and cannot be forged | 6,907 messages, and 1,376 with a forged header or another's key | held |
| 25: a revocation holds | 4,226 publishes after it was answered as done | held |
| 27: a session gets everything, in order, and QoS 2 once | 95,905 deliveries, 15,638 of them at QoS 2, and 197 resumptions | held |
| 28: retained messages and wills | 20 topics and 396 wills | held |
| 29: publishes do not wait for the bucket | one stall, with a kill during it | held |
| 30: the rows above, after a restore, but for the last minute | two restores, 152,097 messages and 299,697 reads | held |
| 30: no output without its input, and no offset used again | 53,924 restored outputs and 202,036 offsets | held |

## What it found

Nine earlier runs of one such cluster were on e09c38d2, fa1a346f and 694529d0, on cores that were shared, at loads of 50 to 250. None showed a loss or a wrong message.
A mistake in the check left one of them without transactions, and unjudged. Another had no proxy, and one ran out of time during its restore.

- **A sound link was taken for a stalled one (promises 10 and 20),** at 694529d0. A node rebooted beside a dead one, and its witness worked. But its only link was then dropped again and again, and almost no write got through for 20 s.
  The node stood still for up to 1.5 s meanwhile. The fix is that input which a node has not yet read is no stall. The same seed passed at 3041405b, with no such warning in any log, where it had given eleven.
  The cores were not shared that time, so that run alone does not prove the fix.
- **librdkafka can call a restore's jump "too large".** A consumer that sought into the jump many times got `MSG_SIZE_TOO_LARGE`, and then the right message. That failed a run as an unexpected error.
  It is not fixed, and is among [the leads](leads.md). The check now allows it there if the reader goes on, and another model read that change.

## The repeat after the last fix

16f97d98 has the release's code. With a new seed, the run had 44 faults, two restores, 11 revocations and 27,297 commits. Five reboots wrote again 2.2 to 4.7 s after the node first answered. **Of the 44 checks, 43 held.**

One commit of the Java client 4.4 lacked at least two messages, which had never been acknowledged. They were sent just after a `flush()` had ended, and the commit returned 18 ms later.
That client's sender asks whether batches are unfinished before it takes the lock under which it picks the next request. With its thread held at that line, the stock jar sent the commit first, and the message with the next transaction.
That the same happened in the run is inferred from the times: 92,045 commits with no such help did not show it. A node cannot know of batches that it was never sent.

## Not covered

- Latency and memory (promises 9, 11, 14 and 17), and the times of promise 10. The load was a few hundred messages a second, and the check fails a reboot only after 20 s.
- Clocks that jump, full disks, upgrades, late changes and a controller that is down by itself (12, 13, 15, 18 and 19). Damage on a node's disk, clones, recoveries, drains and `stream restore`.
- Tokens, and how soon a revoked connection closes. Transactions and restores on a secured cluster. A follower's end offsets. QoS 0.
- A run of the bucket at AWS, separate machines, and more than five nodes.
- Rare races. Each kind of fault came only a few times in a run.

# Messages that a recovery gave up come back in a stream of their own

**The problem.** Two replicas of three were cut off, given up by a recovery, and acknowledged 20 more messages ([L15](bugs/l15-cut-off-majority.md)). When the network healed, both had all 20 in files,
and the status said that all was well. [L13](bugs/l13-given-up-majority-restarts.md) and [a rollback with memory](bugs/l2-old-disk-votes.md) end in the same way.
Those pages prove that the acknowledgments cannot be prevented. The wrong guess was that the loss therefore could not be either.

## Where they go

| option | why not |
|---|---|
| append them unasked | It breaks producers' order, and in a compacted stream an old value replaces a new one. Only the operator knows whether that matters. |
| only name the files in the status | The last copy stays on disks that have just failed, and the operator must merge several nodes' files by hand. |
| **a read-only, replicated stream, and a degraded status** | Chosen. Every client can read it, and a drop is the ordinary deletion of a stream. |

## Once each

Several replicas have the same messages, compacted to different degrees. They return at any times, even after an append or a drop, and any node can fail in the middle of a copy. Only the last option was built.

| option | why not |
|---|---|
| an idempotent producer for each leader's term, numbered by the old offsets | Numbers may have no gaps, and two replicas begin at different offsets, and have different holes. |
| a header on each record with its old offset | Every record must be decoded and written again. One at the size limit no longer fits, and the headers are no longer the publisher's. |
| the old offset in the batch's producer fields | They have 14 bytes, and an append needs them to find retries. As with headers, all is forgotten when the returned stream is deleted. |
| each node appends if the partition ends where it last saw it end | That is safe only a batch at a time, so at most one message for each commit. |
| an intent in the metadata, and the partition's end says how much of it was done | A leader can refuse one batch and save the next, so what is saved is no prefix. |
| **one writer, and a ledger that is stored afterwards** | Chosen. |

Nodes send batches, byte for byte, to the leader of the returned partition. After each chunk it stores the ranges of old offsets that it has, by leader epoch and term, and where the partition ended.
A writer that finds batches beyond that end notes their fingerprints, and the next batch with the same bytes claims one in place of being saved.
The controller takes a ledger only as the next revision. So a deposed writer records nothing, and an append shuts writers out by storing one revision.
The ledger keeps 120 ranges for a partition. A recovery of the controller can take it back. Either way a message may then be returned twice.

At first a range said only "returned". So if the returned stream itself lost every disk, the ledger kept its messages from being returned again. Now a range says where its messages went (`Copy`).
A recovery of the returned partition takes back what lay beyond its saved offset, and the origin's files are gone through again.
Simply to forget the ranges would have returned everything twice whenever the returned partition's own disks came back too. The same line gives such a batch its first name, so either copy counts for the other.
That needs offsets that correspond one to one. Where compaction, two senders or a writer's crash has broken that, the whole range comes again.
An operator who drops the recovered stream before that drops those messages too.

Since sending is harmless, a node keeps no durable place. It renames a file that it has gone through, and goes through it again after a further recovery, which may have lost what the stream had.

From level 8 a batch's producer fields do hold its old place, though [only for the order](bugs/ot4-returned-out-of-order.md).

## What counts as lost

A log that is set aside whole also has what the stream has since expired, compacted or deleted, and that must not come back. A batch is returned unless the stream has it at that offset,
or has nothing there and every later recovery kept that offset. Only headers are compared, so this runs on the control loop. A diverged replica's log has no such record, so it returns all that the stream lacks.

## An append

The origin's leader appends the same batches, with no producer's key, and stores its place in the same ledger. To publish them under their producers' own keys would have found retries for nothing,
but a producer that has gone on has used those numbers for other messages. So the leader hashes up to 50,000 returned messages, reads the stream for them, and repeats.
A Kafka client that is told of a gap sends its batches again in a new epoch, so the same producer, content and time count too, one for one.
A retry that comes after that reading looks new, since the partition's state never had the number.

A compacted stream at first took an append too, less each message whose key had a value with a later time. On real processes that failed in three ways: 42 of 173 keys that were updated during the append went back,
a key whose tombstone had been purged came back, and clients' clocks decided the order. The rule was removed, and such a stream takes no append.

At first the command took the returned stream's disappearance for success, which a drop also causes. An append now records its end before it deletes the stream. To refuse a drop meanwhile would have left no way out of an append that has no room.

## A diverged replica

It sets its log aside and becomes a new member. After a rollback with memory, its return also exposes the node that went back. So two of three replicas are new, and the operator must run `recover`.
Emptying the log under the old member id would avoid that. It was not built: while it replays the log, such a replica passes old memberships, and could elect itself in one where it was the only voter.

A snapshot has no terms from before its base, and used to replace a diverged log unseen. The follower now looks up its last committed message in the snapshot's leader epochs, and takes another leader's epoch there for a conflict.
That needs no new format, and costs a follower that is only behind one more decoding of the snapshot. To set aside before every snapshot would return expired messages after each long absence.

A replica that cannot tell whether it has diverged [keeps its messages in a file](discarded-messages.md).

## Nodes that are still running

`keelson recover` asks each absent node over HTTP, and refuses if one answers. The operator's machine is a third point of view, which the cut may not affect.
`POST /v1/recovery` does not do so: a node has no HTTP client and no credentials for its peers' HTTP ports, and has already asked them in the way that nodes have. Its plan lists the addresses for the caller.

## Files

They are never deleted. They can mend the survivor, and are the last resort if the returned stream is lost too. A file of a deleted stream cannot be told from one whose stream a returning node has yet to bring back.

## One run on real processes

Five nodes of 0.3.0, with `--memory 256m`, set aside 200,000 messages of 1 KB in four partitions, on two nodes each. They were upgraded, and the level was raised.
A partition's leader was killed twice during the copy and twice during the append. Both ended with all 200,000, once each and in order.
The copy took 53 s and the append 72 s, restarts included, on eight cores that other work kept busy.

## When a replica is set aside whole

A replica is set aside whole, and then copied afresh, if it cannot be cut at the recovery's point. Its node needs room for both copies. That is so if it has compacted or expired its log beyond that point,
has beyond it a deletion of records, a new producer, a producer's new epoch or damage, was still copying compacted data, missed two recoveries, or is of a rival history.
If a record is damaged in the survivor, and a later one has replaced it in all those files, the stream goes on without it. Files that were not compacted as far as a tombstone that the survivor has purged mend nothing before it.

The node passes over a damaged part of a set-aside file with a warning, and another replica's file can supply it. The files are gone through again after a further recovery.
To find retried messages, an append reads the stream from the recovery on, once for every 50,000 returned messages.

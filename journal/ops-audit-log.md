# The audit log

**The problem.** Nothing said who had deleted a stream or granted a rule. The log has to survive the death of any node, cost the loop no wait for a disk,
and cover commands that are added later.

| where records go | against |
|---|---|
| a file or the log of the node that was asked | dies with that node, and the log's queue drops lines by design |
| a stream, written after the change | a node that dies between the two leaves a change with no record |
| a stream, written before the change | every change then needs that stream, even the recovery of that stream |
| the controller's own log, trimmed less | a recovery of the controller starts on an empty log, and the log holds password hashes |
| the metadata alone, as a ring | 128 KiB is about a thousand records, which one script can push out |
| **the metadata first, and then a stream** | two places to read from |

The last is a transactional outbox. The record is a value in the delta that makes the change, so it needed no new kind of change, and snapshots, gossip
and recovery carry it as they carry any value. The stream is made only once 128 KiB have gathered, so a small cluster never has it.

**Copies.** The controller may die after the stream has saved a batch and before the records have left the metadata. Producer sequence numbers would have
to survive that too. It is simpler to let the copy in, since a reader can pass over any id that is not above the last. An id is a time in microseconds,
so the stream's index by time also finds an id, and ids go on rising after a recovery has rolled the metadata back, if the clock is right.

**Refusals are not the controller's.** The controller could record its own refusals. But most refusals never reach it, and a client that creates
its stream "if absent" at each start would have waited for a commit each time. So a listener reports the failures in whatever answer it sends, within an allowance for each user.

**When the stream is stuck,** the choice is between refusing all changes and losing old records. A full disk is mended by deleting streams, and a lost
majority by `recover`, so refusing could make an outage permanent. Commands wait for up to 15 s, and then the oldest records go, with a record of the loss.

**Secrets.** Printing a Kafka request would have shown the salted password of `AlterUserScramCredentials`, and any secret that someone tried as a setting.
So of a refused request only a list of named fields is copied, and of a command everything but raw bytes.

**A wrong guess.** A test of a burst of 5,000 commands broke the simulator's bound on memory, and the audit records were the suspect. It broke it without
them too: its 5,000 long keys made a snapshot of 1.6 MB, on simulated nodes with budgets of 1 MiB. The test now writes 100 keys 50 times.

## When each record is saved

**A change and its record are one commit** of the controller, so whichever nodes die, the log has each such change exactly once. Other records are sent
to the controller by the node that was asked, which keeps them until there is one. After a second it saves them on its own disk too.
Such a record can be in the log twice.

| what | is recorded | and so is missing if |
|---|---|---|
| deleting messages, a group or its offsets, or resetting them over HTTP | before it is done: by the controller, or after 5 s by the node's disk. If neither has it by then, nothing is changed. | there was no controller, and then the node lost its disk |
| setting or lifting a fault, founding the cluster | before the answer: by the controller or the disk of the node concerned, whichever is first. A fault that neither has after 4 s is not set. | that node lost its disk before the controller had the record |
| a failed attempt, the `done` that follows a `started`, and a wait for an election, which changes nothing | just after the answer | the node died in that moment, or there was no controller and it died within a second or lost its disk |

## Bounds

**Where it is kept.** The newest 128 KiB, about a thousand records, are in the metadata, and any node can show them even when the cluster is down. Older ones
move to the internal stream `__keelson_audit`, and stay for 400 days. That stream is made when it is first needed, with three replicas if there are three nodes by then.

- A user gets about a hundred failed attempts a minute recorded on each node. The rest are counted, in one `CountRequests` record. A record of a request, unlike one of a commit, lists at most 20 names or failures.
- No user's records take more of a node's queue, which is 1 MiB, than they leave free. Any more are only counted. A change that is recorded first is then refused, as it is beyond 1 MiB of records a minute: `DeleteRecords` with `THROTTLING_QUOTA_EXCEEDED`, a deletion in a group with `COORDINATOR_LOAD_IN_PROGRESS`, and over HTTP with 503.
- Every other change that succeeds is recorded, so a user who keeps making changes makes the log long. The log names that user: take away the permission.
- While over 512 KiB of records wait for `__keelson_audit`, ordinary users' changes and all new streams and partitions wait too, and time out. An administrator can still change or delete what exists,
  until the metadata is full, and can always recover. Repair that stream as you would any other. An earlier release gave up the oldest records instead, and left a `LoseRecords` record.
- [Recovering](../docs/recovery.md#a-lost-majority) the controller or that stream can lose records, as it can lose anything else.
  Those that returning nodes bring back in their metadata are added at the end, with their old times. A reader who follows the log misses those that come back in the audit topic. One that is back in its old place too has `, copy` behind its protocol.

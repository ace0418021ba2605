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

# A replica keeps what a leader makes it discard

**The problem.** After [a rollback with memory](bugs/l2-old-disk-votes.md#still-open), a saved message may be on one replica only. If that replica knows that the message was committed,
it [returns it](returned-streams.md#a-diverged-replica). In three cases it dropped the message and said nothing:

- It had not recorded the commit, so the new leader's entries replaced the message like any uncommitted one.
- It was sent a snapshot whose leader had forgotten the epoch that would have shown the difference.
- It was sent a snapshot by a leader that had itself gone back, and had won again within the same epoch.

## The first cannot be decided

Node 1 leads, and node 3 is cut off. Node 2 stands still at some moment, and node 1 then writes a message to its own disk.

| | run A | run B |
|---|---|---|
| next | Node 1 loses power, with the message still in its socket. | Node 2 goes on and saves the message. Node 1 acknowledges it, and loses power before its next write. Node 2 is put back to that moment. |
| the message | was never saved | was saved |

From there on every disk, memory and packet is the same in both runs. Only the publisher saw a difference. In A, nodes 2 and 3 are a healthy majority and must serve, so in B they give the offset to another message.
When node 1 returns, it must do the same with its copy in both. A leader that synced each commit before answering would tell them apart, at the price of waiting for one particular disk, which is what Keelson exists to avoid.
The same holds for a follower that saved the message with a leader that then goes back: it need not even restart.

## Options

| | after run B | after run A, and ordinary crashes |
|---|---|---|
| drop it, as Raft does | lost in silence | nothing |
| return it to `STREAM.returned` | it comes back | The status is degraded until an operator drops messages that were never saved, and that their publishers have since sent again. |
| return it if the node remembers a position that a peer no longer has | lost in silence, since the power cut takes that memory too | nothing |
| **keep it in a file, and say so** | the operator who restored a machine finds it | a small file, a warning and an event |

**The rule** (`DiscardedMessages`): a replica copies whatever a leader makes it discard, unless it can show that no saved message is among that. There are two such proofs.

- This process wrote the entries as leader, and did not commit them. A majority that saved them later does not include this disk, so it has two other copies.
  Without this proof, each cut of the network would leave a file for every busy partition that the node led.
- The snapshot has the same leader epoch at the replica's last message. So a replica that has only missed an expiry keeps nothing.
  To make that a proof, a replica that has lost the links to its majority begins a new epoch when it next wins.

My first guess was that only a replica that has restarted can be unsure. The follower above shows otherwise.

## What it does not do

An ordinary long absence can also end in a snapshot that has forgotten the epoch, and the whole log is then kept. So a file goes when its messages would have expired, and after a week at most.

At first nothing waited for the copy, and a full disk kept none. [That could lose it](bugs/j7-discarded-copy-is-lost.md).

A machine that went back can also write other entries under the same term and index. [A digest of the log](one-term-twice.md) finds those.

**Tests.** `RestartRuleTest.lastReplicaThatDidNotRecordTheCommitKeepsTheMessageAndSaysSo` and the four after it. The first replaces an expected failure that demanded the message in the stream or its returned stream, which run A makes too costly: see the second option.

# N25: A recovery undoes a change that the survivor has in its log

**Found by** a tester of the operator's tools.

**How it showed.** A retention was lifted, and a moment later all nodes crashed. The controller was recovered from the node that had answered. The old retention came back and deleted every message,
even if the other nodes returned intact. A stream that had just been created was gone in the same way.

**Cause.** Neither the metadata's checkpoint nor the commit index had reached the disk. Since [L10](bug-l10-stream-serves-anothers-messages.md), a recovery without a majority of the logs dropped all that lay beyond them.

**Fix.** `ControllerTail` reads the log to its end. The controller decides only on committed metadata, so each delta that another follows has committed. Only the last is in doubt. It is applied whole

- if a majority of the logs vouch for it, as before,
- if a node within reach has a log of a partition that it creates, since that proves the commit, or
- if it does no harm whether it committed or not: it deletes nothing more, moves nothing, and changes no account or node. A creation is harmless only if no node is absent, since one could return with another stream of that name.

Otherwise only its settings that keep more are applied. A tester of this fix found that a change from a retention to compaction was then dropped, since neither keeps all that the other does, and the retention deleted every key.
In that case, here and in a merge, the stream now keeps everything until an operator sets it again (`TopicSettings.toward`, `HistoryTest.norDoesOneThatHadJustGivenWayToCompaction`).
The next tester found that a merge then overwrote a retention that had been set after the recovery. It does not if the policy or a limit has changed since (`aLostChangeToCompactionLiftsOnlyARetentionThatWasNotSetSince`).
A command that only repeated the old value leaves no such trace, and that stream keeps everything (`aPolicyThatWasSetAgainAfterTheRecoveryStays`, expected to fail).
 A merge [does not take those back](bug-n26-merge-undoes-what-a-recovery-applied.md).
An answered deletion or change of an account needs none of this, since its answer waits for checkpoints.

A node that returns reads its own log of the controller in the same way, and offers the result for the merge if that goes beyond the fork.

**Test.** In `HistoryTest`: `aRetentionThatWasLiftedJustBeforeMostDisksWereLostDeletesNothing` and the four after it. The two before it hold the other side.

**Cost.** A harmless change whose client got no answer may take effect with a recovery.
Below feature level 4 no creation in doubt is applied, since its ids may be another stream's. Its messages are set aside. Two messages between nodes have another ignorable field.

## Still open

Each of these has a test in `HistoryTest` that is expected to fail.

**A lifted retention that no node within reach has saved.** The change is answered once the voters have it. If the recovery does without them, the old retention is back, and the stream's leaders expire by it.
A voter that returns lifts it again, but by then the messages are deleted, and not set aside. A replica may lack the change because it crashed before its checkpoint, or because it was cut off.
`aLiftedRetentionThatOnlyTheAbsentVotersHaveDeletesNothing` shows both.

[L20's barrier](bug-l20-retention-deletes-too-much.md) cannot close this cheaply. It asks only the leaders of partitions that have a grant, and nothing about disks. It would have to wait for checkpoints on the stream's replicas, as a deletion does.
A raise would then be pending whenever they are out of reach or their disks are stalled, which is the regression that the grants removed. To wait only for those that answer would mend the crash, but not the cut.
A recovery could instead suspend all retention until an operator has confirmed each stream's, at the risk of full disks. Neither was tried. Until then, set a lifted retention again right after a recovery.

**A creation whose nodes are all absent.** Nothing vouches for it, so it is dropped. A voter that returns with it brings it back. If only its replicas return, and had no checkpoint with it, they set its messages aside.
It is not simply applied, because an absent node may return with a stream that took its name, and that one would then be set aside. `aStreamThatWasJustCreatedOnAbsentNodesComesBackWithThem` shows it.

**A last change that would delete more, or move a replica,** is undone though it was answered. In one world it shortened a retention and was answered. In the other it never committed, and the next controller went on under the long retention.
The survivor's disk is the same in both, so no recovery can be right in both. Only an answer that waited until the commit was known on disk would separate them. `aRetentionThatWasShortenedJustBeforeMostDisksWereLostStaysSo` shows it.

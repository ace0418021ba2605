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
 A merge [does not take those back](bug-n26-merge-undoes-what-a-recovery-applied.md).
An answered deletion or change of an account needs none of this, since its answer waits for checkpoints.

A node that returns reads its own log of the controller in the same way, and offers the result for the merge if that goes beyond the fork.

The last delta cannot always be applied. In one world it shortened a retention and was answered. In the other it never committed, and the next controller went on under the long retention. The survivor's disk is the same in both.

**Test.** In `HistoryTest`: `aRetentionThatWasLiftedJustBeforeMostDisksWereLostDeletesNothing` and the four after it. The two before it hold the other side.

**Cost.** A harmless change whose client got no answer may take effect with a recovery. The last change is still undone if it would delete more or move a replica, and so is a creation if nodes are absent and none within reach has a replica of it.
Below feature level 4 no creation in doubt is applied, since its ids may be another stream's. Its messages are set aside. Two messages between nodes have another ignorable field.

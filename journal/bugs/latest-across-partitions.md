# The latest message of a key that has moved was a guess

Found before its release by the simulator, and traced by a tester, a model.

**What was wrong.** `/latest` promises nothing older than an acknowledged publish. For a key in several partitions it took the one stored after the later growth, and otherwise the later timestamp, and did not say that it had guessed.
The first failure of `bin/simulate --keys` showed that, and the model was narrowed to leave such pairs unordered. With the strict model, seed 25 failed: a publish was sent to the key's old partition and stored just after the growth.
One sent ten seconds later to the new partition had an earlier timestamp, and lost for good. Three real nodes with no fault showed two more ways, each for 15 keys of 20:

| steps | answer |
|---|---|
| grow a stream from one partition, which leaves no milestone; publish with an earlier timestamp | the older value |
| grow a compacted stream; delete the key; wait until its tombstone is compacted | 404, and then the deleted value again |

**The fix.** One rule: a key that is in several partitions is `ambiguous`, and the answer has each one's last message, the likeliest first. It is 404 only if all are tombstones.
A key that is in one is ambiguous too if growth has given it a newer home that compacts or has been trimmed. The model orders every pair again, demands a reason for each "ambiguous", and grows the compacted stream too.

| weighed, and not built | why not |
|---|---|
| prefer the key's present partition | A Java client keeps to the old one for up to five minutes. |
| call it certain where milestones and timestamps agree | A leader that has yet to hear of the growth, with a backward timestamp, makes both wrong. |
| refuse with 409 | Most keys move when a stream grows, and the likeliest is nearly always right. |
| a common order, kept by publishes | It would cost every publish, for a rare question. |

**What is left.** A removed message leaves no trace. If a producer chose a partition other than the key's newest home, and its message has been removed there, an older one elsewhere was given as certain. That is [KE1](ke1-removed-message-leaves-no-trace.md).

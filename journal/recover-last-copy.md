# The last copy, after a recovery

**The problem.** An audit of d45f545 lost saved messages in two ways that [the first design](recover.md) had listed as mere limits.

- A returning replica that had applied ten messages more than the survivor deleted its whole log, and then copied the survivor's. If the survivor had
  one flipped bit, or its disk died meanwhile, messages below the plan's SAFE BELOW were gone: all 20,000 in the second case (6 runs of 6).
- Two nodes that were paused during a recovery woke with their link and their leaderships, and acknowledged 2 to 29 messages while the recovered
  node was in reach (3 of 3). The fence held back votes only, and they needed no election.

## Cutting a log back

The replica now keeps what it shares with the survivor. That takes back committed entries, which neither the store nor the state could do.
The alternatives were weighed on paper, and not built:

| question | taken | not taken | because |
|---|---|---|---|
| What is kept? | The log itself, cut in place. | The old log beside a new one, until the new one is whole. | It needs twice the space, and repair and recovery would have to know of two logs. |
| How is the cut made durable? | By a checkpoint, before the new generation is written. | A new kind of write-ahead record. | That needs a feature level, and a cluster without its controller cannot raise one. |
| How is the rest set aside? | Hard links to its segments, and one new file for what was only in memory. | Renaming. | Before the checkpoint, a crash leaves a log with holes. After it, a start deletes the files as strays. |
| | | Copying. | A whole log may have to be set aside, and may not fit twice. |
| Where does the state come from? | It is undone, with the help of the entries that go. | The survivor's snapshot. | The survivor may die first, which is the case to be survived. |
| | | A replay of the log. | It reads everything, and still lacks the producers from before the log's start. |

The undone state is not the survivor's to the bit. A producer's next sequence number is right, but a retry may be told "duplicate" without its offset. A producer that
began a new epoch beyond the cut is forgotten, and so is one that had more than 8 batches there which damage hides.

## Its relatives

Every place that deletes or replaces a replica's data was read for the same mistake.

| where | what could be lost | now |
|---|---|---|
| A spare node took the returning replica's slot. | The whole log, at once, though the spare might have nothing yet. | The old node has a leaving slot, as in any move. It serves repairs, and goes when the new replicas vote. |
| A recovered controller had never heard of a stream. | The stream's only replicas. | They are set aside whole. |
| A recovery found only a replica that was still being filled. | That replica. | It is set aside whole. |
| A snapshot of a compacted partition. | The follower's segments, before it had copied the retained data. | They stay until the copy is durable, also across restarts. |
| A move; compaction; the rebuilding of damaged retained data. | Nothing. The replacement is read with checksums, and durable, first. | |

## Waking from a pause

| option | why not |
|---|---|
| Drop every link after a long pause, as after a restart. | Every partition would elect again, also when a whole host was paused. And a lane can commit before the tick that notices the pause. |
| A lease from the third replica. | A partition must commit while one replica is dead. |

So each tick opens the fence for one second, and a commit or an answer compares the loop's time with that: one volatile read. After a longer pause the fence stays shut until each
peer has sent a heartbeat, which now carries its latest recovery, or for a second. The heartbeat's echo of this node's clock shows that it was sent after the pause.
The price is that a node which wakes while one of its peers is dead commits a second later. [The guarantees](../docs/guarantees.md#after-a-recovery) list what no fence can stop.

## Wrong guesses

- **That a kept log can tell what a second recovery loses.** It still names the voters from before the first. So the plan said "none known" when the sole voter had been destroyed with
  messages of its own. The fifth random seed found that. The plan now uses the last recovery's voters for such a log.
- **That a trim beyond the cut can stay.** Consumer groups copy their records to the end of their partition, and then trim the old ones. The cut took the copies
  and left the trim, so that replica would lead without the groups' offsets. A replica that has applied such a trim is now set aside whole.

## What the tests catch

`bin/simulate --recoveries` now also pauses a majority, and damages or destroys a survivor as the others return. 2,000 seeds pass, and so do 3,000 of the usual runs. Each mechanism was taken out in turn:

| taken out | the first seeds that fail | with |
|---|---|---|
| cutting and setting aside, so that a log that is ahead is deleted as before | 1, 2, 4, 5 | saved messages are nowhere |
| cutting alone, so that such a log is set aside whole | 16, 22, 34, 37 | messages below the recovery's point are not in the stream, or the survivor is never repaired |
| the links to segments | 1, 2, 4, 5 | saved messages are nowhere |
| the fence after a pause | 11, 20, 64 | `COMMITTED_NEVER_CHANGES` |
| the last recovery's voters in the plan | 5, 22, 37 | a loss that the plan had not named |
| leaving slots | 19, 68 | the survivor is never repaired |

On real processes, three runs each: with a damaged survivor, and with one whose disk died, all 20,000 messages were read. After a pause, none of 10,000 to 18,000 acknowledged messages was lost.

## Limits

- A replica that has compacted or trimmed beyond the recovery's point, or has missed two recoveries, is set aside whole. Nothing is deleted, but only an operator can put its messages back.
- Nothing but the log tells the operator that files were set aside.
- Of 600 later seeds one fails, before any recovery. It wipes all three seed nodes, which then form a second cluster, as [the guarantees](../docs/guarantees.md) say they can.

# SR9: A recovery drops the offsets and sessions that only a spare has

**Found by** a model, while it fixed [SR6](sr6-recovery-drops-a-spare.md).

**How it showed.** A group committed twice after one replica had failed, before and after the spare came. The two other replicas were lost, and the first returned. The recovery took the group back behind both commits.

**Cause.** The spare began at the commit index, beyond the old replica's end, so the two logs could not be joined. A stream's messages are then returned, but a coordinator's records mean nothing by themselves.

**Fix.** A spare of `__consumer_offsets`, `__transaction_state` or `__mqtt` joins as an ordinary learner, and has the whole log before it votes (`Lineup.withNewcomer`). It then survives a recovery like any replica.
Those logs are no larger than a few times their coordinator's room in memory, so the reason for a late start does not hold there.

| option | why not |
|---|---|
| Append the spare's records to the whole log before the plan | They would get other indexes. If the plan is not confirmed and the others return, two logs differ at one index and term. |
| The new coordinator replays the spare's set-aside file | It must wait for that node, and remember that it is done. What lay in the gap is still lost, and a group would get members from before it with a summary from after it. |
| The spare votes at once, and copies its history meanwhile | It only shortens the time in which the loss can happen. |

**Test.** `OffsetsAfterRecoveryTest.offsetThatOnlyASpareBeyondAGapHasIsKept`.

**Cost.** Such a spare votes later, by the time that the copy takes. A leader of 0.6.0 still starts one at the commit index.

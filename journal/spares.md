# Spares: a bad replica loses its vote within seconds

**The problem.** One bad replica leaves its partitions no slack. On 0.5.0, a slow disk beside a dead node made publishes wait 3 s each for 635 s, and two slow disks did so for as long as they were slow.

## The options

| | for | against |
|---|---|---|
| Five replicas | Hides even two disks that freeze together. | Two thirds more disk and traffic, all the time. It stays the user's choice. |
| Move the whole replica sooner | Breaks no invariant, in about 300 lines. Quick with a bucket. | Without one, every slow disk copies all its history, and the partition has no slack meanwhile. |
| Start a new replica at the commit index, and no more | Quick. | **Lost all 4,100 saved messages** in a trial. |
| **A spare, with [rules that a model has checked](spares-model.md)** | Quick, and moves no history. | A second kind of replica, which readers, repairs and recoveries must know. |

`SpareSpeedTest` compares the two that are safe. One partition loses a follower, on simulated volumes of 125 MB/s. The move is ordered at the moment of the fault, while the spare's time includes finding it.

| history | bucket | a spare votes after | it holds | a moved replica votes after | it holds |
|---|---|---|---|---|---|
| 10 MB | no | 4.1 s | 360 bytes | 1.1 s | 11 MB |
| 60 MB | no | 4.1 s | 360 bytes | 2.3 s | 62 MB |
| 60 MB | yes | 4.2 s | 360 bytes | 1.0 s | 2 KB |

So with a bucket, or with little history, an early move would do as well. The spare wins only by the history: a terabyte takes over two hours at the volume's full rate, and would be copied again at each flap.
That last figure is arithmetic. Nothing larger than 60 MB was run, since the simulator keeps its disks in the heap.

## The design

The controller says only that a spare exists, where, and whether it is wanted. The partition's leader decides who votes (`Lineup`): it ranks the members, and a learner that has caught up takes the vote of the worst voter below it.
So the swap, the swap back, replacing a bad spare and refilling a wiped voter are all one step. Both are policy, and a mistake in either costs only time.

| rule | where | the test that fails without it |
|---|---|---|
| A majority of the new voters have fsynced what the spare lacks, at every change | `Raft.keepsHistory` | `slowVoterKeepsItsVoteWhile…`, and several in `SpareRulesTest` |
| A spare that a deposed leader may have started lacks all that it really does | `Leader.lastIndexLackedBy` | `spareThatAnEarlierLeaderStarted…` |
| The leader counts by its own disk | the same | `leaderHoldsHistoryOnlyByItsOwnDisk` |
| One voter at most lacks history | the same | `secondSpareReplacesOnlyTheFirst` |
| A holder counts by what it has said on its present link. The match index never falls below the commit index, so it cannot serve. | `Progress.hasAllUpTo` | `holderCountsOnlyByWhat…` |
| An elected spare takes nothing, and hands over without a commit | `Leader` | `spareWithTheOnlyCopyIsElectedTakesNothing…`, `spareThatIsElectedDuringItsSwap…` |
| No leader hands over to a spare | `Leader` | `leaderHandsOverToNoSpare` |
| Its own disk says that it lacks history | `Replica.snapshot` | `spareCopiesNoHistoryAndKnowsThat…` |
| Only a trim, a bucket in which it has seen its history, or a copy makes it whole | `Replica`, `Tiering` | `trimMakesASpareWhole…`, `bucketMakesASpareWhole`, `bucketThatHasLostTheHistory…` |
| [No rack gains a majority](rack-rule.md) | `RackRule` | `SpareRackTest` |
| It sends no snapshot | `DamageRepair` | `spareWithTheOnlyCopyIsElectedAndServesNobody` |
| Its start is no evidence of retention | `DamageRepair`, `HoleFiller`, `RetainedDataCopier` | `damagedHistoryIsNotGivenUp…`, `spareCopiesNoHistory…`, `wipedVoterDoesNotCopy…` |
| It serves no follower read, and does not compact | `LocalFollower`, `Replica` | `spareServesNoFollowerRead`, `spareDoesNotCompact…` |
| It copies its history before another voter is sent a snapshot | `SpareFiller` | `leaderIsLostJustAsTheOtherVoter…`, `spareCopiesItsHistoryWhile…` |
| Its log counts after a reboot | `LogComparison` | `leaderThatWentBackGetsFromTheSpare…` |

Each row was checked by breaking the code and running `SpareRulesTest` and `SpareTest`. Of 20 such mutants, 18 fail a test.
The two that pass let a spare report to `Cleanup`, and let `HoleFiller` ask one, which stalls a survey of holes.

A spare starts at the commit index. A majority have fsynced that, so of two bad voters the one with the shorter log can be replaced at once.
A change of learners need not commit before the next change, so two slow disks must commit only the swap's beginning before the spare carries commits.

**After a reboot.** Once the swap has committed, the dead replica is a learner, and a rebooted voter needs neither it nor a witness. The reports of its peers still had to show that the controller had recorded its start, because they shut a member out.
That guards against a clone that went on with a witness alone. But a clone must now meet every spare that the metadata names, and the spare's report would show it. So while a wanted spare votes, an absent learner does not count.
This rests on that argument: no model has a learner with a clone. A first form went by the committed membership. An idle partition's commit index is not on its disk, so two of twelve streams waited after a power cut of the whole cluster.

The controller has no spare, so it still waits for a dead replica of its own, or an operator, if its majority needs a node that has lost power. That is so after a power cut of the whole cluster, or of one of its three replicas on four nodes. The streams go on.

## Figures

In the simulator, on six nodes, from the fault until the node has no vote left (`SpareSpeedTest`). With the slow disk there was no error, and no publish took 20 ms.

| replicas on the node | its disk takes 2 s a sync | it dies |
|---|---|---|
| 30 | 3.5 s | 4.3 s |
| 2,501 | 8.0 s | 8.8 s |

On real processes, one run each of three outside workloads with two faults gave a p99 of 7 to 8 ms after the second fault, where 0.5.0 had 26 to 34 s. **The second in which the swaps happened had a p99 of 17, 29 and 25 ms,** so two of them missed the aim of 20.

The same three workloads on a quiet machine with 32 cores, at 052359a1, three runs each. All passed.

| | p99 after the second fault, ms | the worst second's p99 |
|---|---|---|
| a second slow disk | 7.0; 6.5; 7.5 | 9; 10; 13 |
| two slow disks together | 7.7; 7.5; 6.9 | 16; 16; 19 |
| a dead node and a slow disk | 7.6; 6.9; 7.1 | 32; 43; 80, in the second of the kill |

**When nothing is wrong** there is no spare, and so no replica, link or byte for one. A follower reads one field for each commit and each acknowledgment, and a leader stores two for each acknowledgment. That was not timed by itself.

The outside workload with one slow disk, in three alternating runs on 32 cores. f926271d has spares, and all the other changes of this release.

| | 28b409d9 | f926271d |
|---|---|---|
| p99 before the fault, ms | 5.8; 5.6; 5.7 | 5.8; 5.6; 5.5 |
| p99 on the slow disk's streams | 6.8; 7.0; 6.9 | 6.9; 7.2; 6.7 |
| the worst second's p99 | 8.2; 9.0; 7.8 | 9.0; 10.5; 8.9 |
| messages a CPU-second, over the whole run | 3,821; 3,881; 3,605 | 3,596; 3,412; 3,828 |

The medians differ by 6% in CPU, and the ranges overlap. Some cost is to be expected: during the fault, half of the partitions have a fourth replica, and their leaders leave the short path for three voters.

## What went wrong on the way

- **The model's lead about ordinary moves was a real loss,** in the rule of 0.5.0: [a witness did not cover a newcomer](bugs/witness-does-not-cover-a-newcomer.md).
  The first fix asked only the spares. The test's first versions showed nothing. The newcomer had joined the absence before its reboot, or the swap had reached the witness after all.
- **The first tests missed four broken rules.** Two needed the old replica to be alive: with it dead, nobody asks a spare for a snapshot, and no survey of holes ends. One needed a wiped voter that is cut off from its leader. In the fourth, two whole voters elected each other before the spare had campaigned.
- **A snapshot left the history on one disk.** A model that read the code found this. A voter that has fallen behind a compaction gives up its log, and then copies the compacted data. That was safe because a majority without it had all of that, which is untrue beside a spare.
  If the leader's disk was lost during the copy, no voter could serve: on real processes, none of 4,001 keys could be read. The model has no compaction, and the simulator's check counted a log that is being copied as whole. Now the spare copies its history once another voter of a compacted partition is 10 to 20 s behind, and a snapshot waits for that copy.
  The first fix did not wait for a spare that was down, so that commits would go on. That left the same loss, with one more crash.
  To compact nothing while a spare votes would be simpler, but a full disk needs compaction.
- **A compacted stream's spare grew without limit** beside a disk that stayed slow, since it neither compacts nor expires. A model found this by reading.
  Now a spare that holds more than the leader's whole log, and 1 MiB at least, copies the history and compacts. That copy is smaller than what it has taken already.
  A fixed size would be simpler, but would copy a large table for a short fault.
- **A wiped spare could stop its partition for good.** One seed of `bin/simulate --spares --archive`, in about 2,500 with spares, showed it. The old replica goes on receiving entries as a learner, so its log can be the longest after a power cut.
  The spare's new, empty log named the partition's first voters, so the rebooted voters took the old replica for one, and waited for its log. But nobody asked it for a vote, so it never campaigned. The first fix let an empty newcomer's report name no voters.
  A member that was renamed with an old log [did the same](#a-second-reading), so that case is gone again.

## A second reading

Another model took the leads that reading had left open. Each test is in `SpareTest`, and failed before its fix.

| lead | what the simulator showed | the fix |
|---|---|---|
| A bucket that has lost objects makes a spare whole. | It did, since a follower checks only the objects that its own log covers. The spare was elected, and **its snapshot took the old replica's log,** one of three copies of what the bucket had lost. | A spare checks the bucket from the partition's start, and until then drops no entry. So it becomes whole a listing later. |
| A leader without its compacted data sends snapshots. | It took the old replica's log. No one lost disk makes that a loss, since a snapshot's receiver is never among the majority that have its base. With two, a recovery would have wanted that log. | It sends none. The follower could have copied only from the same sources, so little time is lost. |
| A renamed member's old log blocks the floor. | The partition stopped for good. | A replica below its floor asks the floor's holders for a pre-vote, so a learner among them campaigns. To ignore more reports would have been as short, but lowers the floor, and I could not show that safe. |
| Publishes wait for a spare that failed while a voter was behind a compaction (SP1). | They did. | Compaction waits in their place: it passes no voter until the spare has its history. If the spare is up it copies after 10 to 20 s, and if it is down or full nothing commits. A spare with no room for the history leaves the log uncompacted until the voter is back. |

The snapshot still waits for a spare, as the rule of safety. A spare [gets no vote](bugs/sp1-spare-and-compaction.md) while a compaction that was decided earlier could bring that about, so the tests propose one by hand.
By reading, a late acknowledgment could also have made a holder of a voter whose snapshot was on its way. A holder must now reach the leader's base. That has no test.

`SavedCopies` now counts a log that is copying compacted data as empty, in every partition. With the snapshot's wait taken out, it names the step, where before only a later read failed.
It excuses a partition whose spare has been declared dead or has had its disk tampered with, as it does a whole replica's lost disk.

## What is not hidden

- Two disks that freeze together. The swap must commit on the old majority, and memory is no disk.
- A second fault on three nodes, in a rack with no free node, or while the controller is down.
- Two *lost* disks. What a spare lacks is on the two other voters and on the old replica, as far as that had come.
- A compacted stream keeps its tombstones for as long as a spare lacks history.

## Older tests that changed

- A few stories need a bad replica to keep its vote, and so run `withoutSpares()`. The rollbacks of `RegivenSlotTest` and `RestartWaitTest` run both ways.
- `ArchiveChecker` lets any log without an ordinary slot begin where it was started. That is more than the spares: it also covers a log that awaits its deletion.
- `SavedCopies` counts a dead learner as whole when another log is deleted.

## What a spare can set off

When a spare ends a stall, its partition's waiting publishes all come at once. In `NeighboursTest`, whose nodes have a very small budget for unanswered publishes, one publish to another stream through the same node then waited 27 ms.
That test is about the neighbours of a stall that lasts, so it runs without spares. The burst is not paced.

# Breaking each safety rule

Passing seeds mean little unless a broken rule fails them. So each of the nine rules was broken in a
scratch copy of 655271c, in each way that suggested itself, and the 200 seeds that CI runs were run on
it (`bin/simulate --seeds 200`). Seeds are reshuffled by any change, so the counts hold only there.

| rule | the change | seeds of 200 that fail | the first, and what it breaks |
|---|---|---|---|
| 1. Acknowledge min(durable, verified in this term) | `Follower` acknowledges its durable index, verified or not | 67 | 4: `COMMITTED_IS_DURABLE_ON_MAJORITY` |
| | `Follower` acknowledges its verified index, durable or not | 197 | 1: `COMMITTED_IS_DURABLE_ON_MAJORITY` |
| | The verified index outlives a change of term | 25 | 5: the leader's own assertion |
| | `Raft` passes on acknowledgments of earlier terms | 0 | `SafetyRulesTest.acknowledgmentOfAnEarlierTermCommitsNothing` |
| 2. Truncation lowers what is durable | `DiskLog` leaves its durable index as it was | 66 | 4: `COMMITTED_IS_DURABLE_ON_MAJORITY` |
| | A write that was under way vouches for the entries that replace its own | 6 | 30: `DURABLE_SURVIVES_POWER_CUT` |
| 3. Count only durable copies, of this term | `Leader` commits earlier terms' entries by counting | 166 | 1: `COMMITTED_IS_DURABLE_ON_MAJORITY` |
| | `Leader` counts its own copy before it is durable | 192 | 1: `COMMITTED_IS_DURABLE_ON_MAJORITY` |
| 4. Recovery yields a prefix | `WalReader` accepts a torn frame | 59 | 4: `DAMAGE_IS_NEVER_SERVED` |
| | Recovery keeps the terms of a truncated suffix | 8 | 12: `NO_FALSE_AMNESIA` |
| | A truncation is not logged | 56 | 2: `NO_FALSE_AMNESIA` |
| 5. Fsync what was recovered | `Recovery` does not sync its checkpoint, which holds the logs' tails and the ceiling | 129 | 2: `NO_FALSE_AMNESIA` |
| | `Recovery` does not sync the segments that it wrote | 84 | 2: `NO_FALSE_AMNESIA` |
| 6. A ceiling counts once durable, and a restart jumps to it as having voted | `TermCeiling` counts it once written | 7 | 12: `VOTES_STAY_UNDER_CEILINGS` |
| | A replica restarts at the last term of its log | 28 | 3: `LOGS_MATCH` |
| | A replica restarts at the ceiling, free to vote | 0 | `SafetyRulesTest.restartedReplicaHasAlreadyVotedInTheTermOfItsCeiling` |
| 7. A follower commits only what it verified, and a match can go back | `Follower` commits up to its last index | 50 | 2: `COMMITTED_NEVER_CHANGES` |
| | `Progress` never goes back behind what a follower once verified | 0 | `SafetyRulesTest.leaderSendsAgainWhatAFollowerLostInACrash` |
| 8. Nothing is stored ahead of the writes that it covers | A checkpoint is adopted before the log that it covers is durable | 14 | 29: `NO_FALSE_AMNESIA` |
| | A checkpoint is adopted without syncing its segments | 49 | 2: `CONVERGENCE` |
| 9. One membership change at a time, after a commit in this term | No wait for a commit in this term | 15 | 3: `MEMBERSHIP_CHANGES_SINGLY` |
| | No wait for the last change | 6 | 19: `MEMBERSHIP_CHANGES_SINGLY` |

The defences against disks that lie were tried in the same way.

| the change | seeds of 200 that fail | the first, and what it breaks |
|---|---|---|
| A peer's mark never proves a loss | 32 | 11: `ROLLBACK_IS_NOTICED` |
| A member's name ignores its disk's incarnation | 5 | 40: `LEADER_HAS_ALL_COMMITTED` |
| Segments are read without their checksums | 9 | 59: `DAMAGE_IS_NEVER_SERVED` |

## Reading the table

- Three breaches passed all 200 seeds, and got a scripted test each, which was seen to fail with the
  breach and to pass without it. The one of rule 7 had failed 2 of 200 at da76174, so it is at the edge
  of what 200 seeds reach. The other two passed there too. The likely reasons were not measured: links
  keep order, so an old acknowledgment seldom outlives two elections, and a ceiling is 2^20 terms ahead,
  so nobody stands in exactly that term.
- The invariants catch a breach when it is made, not when it has cost a message. For rules 3 (the
  first row), 6 (the first row) and 9 they restate the rule, so those rows show that the runs reach the
  situation, and not that data would have been lost in them.
- `NO_FALSE_AMNESIA` means that recovery found the damage that the breach had caused, and took the
  disk for one that lies. After a power cut of every node, that would leave no voters.

## One condition at a time

The rules above are the ones that had names. Later, 217 conditions of 1fa3482 were picked by hand,
with a bias toward those that looked untested, and each was alone forced true or false, or deleted.
Each mutant faced the 200 seeds, the unit tests of `raft` and `stream`, and the stories of `peer`,
`stream`, `cluster`, `group` and `http`, less those of crowds and large clusters. Tests of real processes
were left out. To make that quick, all mutants were compiled into one build behind switches, and a
test ran only against the mutants that it had been seen to reach.

| where | mutants | survived | survive the new tests too |
|---|---|---|---|
| `raft` | 91 | 38 | 2 |
| `Witness`, `Hearing`, `TermCeiling` | 34 | 13 | 5 |
| `Probation`, `Replica` | 19 | 12 | 6 |
| `Ledger`, `Producers` | 30 | 13 | 2 |
| `Reading`, `Receipts`, `Ramp`, `Succession` | 14 | 9 | 4 |
| `Writer`, `Leadership`, `Reseating` | 29 | 20 | 12 |
| all | 217 | 105 | 31 |

No bug was found. But nothing had noticed a witness that never saved its marks, a vote above the
ceiling, or a deposed leader that acknowledged what an install had replaced. Random runs seldom
reach such moments, so each now has a story. At 0b4ec3c, the 180 caught mutants whose lines were unchanged
were run again, and all were caught. The new tests take about a second in all.

The last 31 were only reasoned about. Twelve look dead, or guard against a peer that lies. Nine have
another condition behind them, such as the checks that keep a write within its tenure. Ten did
something, and no test held them. They have since got a test each, which was seen to fail with its condition broken:

| condition | test |
|---|---|
| `Reseating`: a move's version goes in the log even if no member changes | `ReseatingTest.moveThatWasCalledOffBeforeItBeganCannotBeginLater` |
| a voter is removed only if the rest are level | `ReseatingTest.voterIsNotRemovedWhileTheOthersCouldNotCommitWithoutIt` |
| a learner is not promoted beside its node's former self | `ReseatingTest.nodeNeverVotesBesideItsFormerSelf` |
| `Replica`: a message for a former name is dropped | `ReseatingTest.nodeWithANewDiskTakesNothingThatIsSentToItsFormerSelf` |
| `Witness`: a mark only rises | `WitnessTest` |
| `Probation`: a deleted replica stops waiting | `ProbationTest.waitEndsWithTheDeletionOfTheStreamThatCausedIt` |
| one with no plan keeps the disk in doubt | `ProbationTest.replicaThatHasNoPlanKeepsTheDiskInDoubt` |
| `Reading`: a poll that ends stops watching | `ReadingTest.leaderLetsGoOfAPollThatHasEnded` |
| `Writer`: parked batches wait out a hand-off | `SequenceTest.batchIsNotToldOfAGapWhileAHandOffHoldsUpItsPredecessor` |
| the end of a tenure refuses only its own writes | `SequenceTest.forwardedBatchThatWaitsOutAHandOffGoesToTheSuccessor` |

Several set the scene by hand, with a plan that they give to the leader or a log that they create. The second uses a plan with fewer
seats, which the controller never makes today.

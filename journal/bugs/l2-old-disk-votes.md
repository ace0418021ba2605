# L2: An old disk votes

**Found by** the outside audit.

**How it showed.** One node came back with an older disk while the only peer with the newest messages was away, and helped the stale third node to win. A rolled-back volume did so after 30 s,
and files that were written back in place after 3 s. A clone acknowledged one offset twice. An endless wait was not enough: a peer that had not yet saved what it knew was heard, proved
nothing, and left again. And the survivor of a recovery, rolled back to before it, skipped the wait.

**Cause.** The rule asked whether a peer had been *heard*, and gave up after a time. Neither says anything about a log.

**Fix.** One rule, in place of the timers and exceptions of [the earlier one](../peer-restart-rule.md).

- `HighWaterMark` keeps the log's synced position in `/dev/shm`. A log at the mark makes a start clean, and one behind it is a new disk. The mount's ID and `wal-end` are gone.
- After any other start each replica is in doubt (`RestartWait`), through any number of clean restarts. `LogComparison` keeps it silent until the other voters have reported their terms and the durable ends of their logs,
  and then lets it vote only for a log that reaches the best of those. The doubt ends when its own does. An only voter has no witness, and first asks the controller whether it has been given others.
- A recovery excuses only a process that answered the confirmation of its plan.
- A peer's mark is now compared with the present run too, which shows a machine that was taken back together with its memory. A peer's new run is saved at once, so that the original is told if a clone has run.

Three things were wrong at first. Entries that a frozen node had only in memory set the floor, and stopped the other two. Giving up the absent node undid the controller's last changes, though a majority had them.
And a node that had lost its slot in a power cut gave no report, so the controller, which alone could give the slot back, waited for ever.

The comparison is made by the replica in doubt, and not by candidates. A candidate could count votes, but a deposed leader would also have to be kept from counting acknowledgments, and
leaders of earlier releases know of neither. This way Raft has only one more question to ask its host.

**Test.** `RestartRuleTest`, `RestartWaitTest`, `MarkFilesTest`, `RealFilesTest`. The simulator loses the mark with the power. Its random runs without a limit on the wait roll back any snapshot,
whoever is away, and its check of progress excuses only a replica that has cause to wait, and names a node that it cannot hear.

**Cost.** If one machine reboots while a second is away, their partitions wait until that one returns or is given up, unless it has [a witness](../witnesses.md). So does a lone survivor that reboots before others have joined it, and a stream of one replica waits for the controller.
A replica in doubt also waits for a frozen node that has the best durable log. The first start after an upgrade is not clean, nor is that of a new container. Each sync takes one more write of 16 bytes to memory, in place of one to `wal-end`. There is a new message, at wire version 3.

## Three more ways

**A peer of an earlier release** has no report to give, and used to be excused. It does answer pre-votes. So a replica in doubt now asks it for one, and `InferredReports` makes a report of what comes back:
a grant, the peer's own pre-vote, a leader's probe, or a refusal in a term whose leader has been heard. `RestartRuleTest.peerOfAnEarlierReleaseHasItsLogComparedToo`.
The first start after an upgrade now waits for those answers. They name no voters, so if such a peer has the best log, every node of the assignment must answer.
That assignment may be from before a move, and over a slow link the peer's answer outran the metadata. So the replica then asks the controller first, as an only voter does.
`peerOfAnEarlierReleaseDoesNotHideThatThePartitionHasMoved`.

A tester of that fix found that one frozen disk on such a peer stopped every partition, once the third node had restarted. A frozen node cannot campaign, and it refused each question: the term was above its ceiling, or the asker's log was behind its own.
Now each peer is asked for the term just after its own, and to a peer that has not campaigned the question claims the best end that any candidate has named. A grant shows that the peer's log is no better than that. `frozenPeerOfAnEarlierReleaseDoesNotHoldUpTheOtherTwo`.
A grant does not say which question it answers, so it counts for the best claim yet. The replica still waits for the thaw if the frozen peer has the very best log.

**The controller's only replica** has no controller to ask whether it has been given others, and used to ask nobody. Seed 9013996 led alone while it had a link to a node that knew better.
It now waits a second for callers, and then for the report of each node that it lists or that has called. Their metadata shows that the controller has grown.
`firstNodeThatGoesBackToBeforeAnyOtherJoinedAsksThoseThatCall`, `firstNodeThatGoesBackToBeforeTheControllerHadOthersWaitsForTheNodesThatItKnows`.
The cost: if the first of two nodes reboots while the second is away, the controller waits for that one, until it is given up. It does not wait for a node that was already down for `--rebuild-after`.

A tester of that fix found that it also waited for a drained node that had been switched off, after every reboot, since such a node is never marked as away. Now it waits only for active nodes, and for any that calls.
The same tester found an older fault beside it: with the second node down, the first served after a restart but was never ready, because it waited for a neighbour's table of leaders. A controller with no link now needs none.
`firstNodeServesAndIsReadyWithoutASecondThatWasDrained` shows both.

**The original of a clone** starts clean. But the clone took part only with the reports of all other voters, or of a majority, and each of those notes the clone's run. One that was killed before its disk had the note
forgot it, and then elected the original. Now a node sends no report until the run is on its disk, or in a memo at the end of its high-water mark. So it either remembers the clone, or has rebooted and is in doubt itself.
`peerThatIsKilledBeforeItHasSavedThatItMetACloneDoesNotHelpTheOriginal`. To wait for the note's fsync would have been simpler, but a frozen disk would then hold up every peer that reboots.

At first the mark held only the note's position, and a start that did not find the note was not clean. A tester of that fix found the price: with no reboot anywhere, a node that was killed with a frozen disk after a peer's restart
waited without limit for an absent peer. With the run itself in the memo that start is clean, and the simulator no longer excuses such a wait. `nodeThatIsKilledBeforeItHasSavedThatAPeerRestartedWaitsForNobody`.
The cost: the memo holds 100 runs. If more peers than that restart during one stall, the node's reports wait for its disk.

**A relative, found by a search of seeds** (9106284 and 9108014 at 8af307fb). A first node that rebooted while it was still the controller's only replica waited for good for a node of a larger cluster to which it had no link.
It now opens links to the nodes that it asks. `RestartRuleTest.firstNodeThatRebootsBeforeTheControllerHasOthersCallsAllThatItKnows` shows it, and both seeds pass with this change alone.

## What pre-votes could not show

Two losses and two stalls were left in an upgrade from 0.2.0, all because a pre-vote says too little. A tester found the stalls, on real processes.

| | how it showed | test, in `RestartRuleTest` |
|---|---|---|
| The controller itself had moved. | Its replica had no controller to ask, and voted without the new voter's report. | `peerOfAnEarlierReleaseDoesNotHideThatTheControllerHasMoved` |
| The first node had gone back. | It did not ask nodes of that release, and led alone before their metadata came. | `firstNodeThatGoesBackAsksNodesOfAnEarlierReleaseToo` |
| A frozen peer had followed in a term above its ceiling. | It could neither grant nor campaign, so everything waited for the thaw, even with equal logs. | `frozenPeerOfAnEarlierReleaseThatHasFollowedInALaterTermHoldsUpNobody` |
| The controller was down. | A replica that had missed one entry took no part, though it heard both of its peers. | `replicaThatIsBehindPeersOfAnEarlierReleaseTakesPartWithoutTheController` |

**Fix.** Every release answers the question with which a recovery is planned, and that changes nothing. The answer has the version of the node's metadata, and the end and the voters of each log that has no leader.
`LogSurvey` asks it, and the replica takes the answer for a report once its own metadata is as new.

A log that has a leader is not in that answer. If it is the best, the replica asks the controller, as before, and now does so for the controller's own partition too. With no answer in a quarter of a second, it has the leader stand again,
with the message that any restarted follower sends. If somebody then wins, that was without this replica, so the winner has all that was ever committed, whoever its voters are. If nobody does, the peers have no leader, and describe their logs.
`controllerThatNeedsAReplicaWhichIsBehindPeersOfAnEarlierReleaseGetsIt` shows why the controller's answer alone would not do: it may be waiting for this very replica's disk.

To infer a frozen peer's end from its ceiling would be wrong. A shard can save an entry of a later term before the control loop has written the note that raises the ceiling.

Of 600 random runs with two releases, one frozen disk, restarts and a rollback, 43 had no leader until the thaw. Now 27 have none, all among those 43. Most of them have a rolled-back disk beside the frozen one, or a disk that froze during a start; they were not traced one by one. None lost anything.

**Cost.** In such an upgrade, a node whose replicas are in doubt has each earlier peer list its logs, at most 20 times a second. While the controller is slow or down, a partition may have one more election. No format has changed.

## A partition that is created while a clone runs

A slot that is given to a running node has no past, so its replica compares no logs. A voter that was away all that time had therefore not met the clone. The original then started clean, took the slot for a new one too, and the two elected an empty log.

**Fix.** A node whose start was not clean trusts new slots only once the metadata has a record of that start, under `started/`. The original finds the record no later than it finds the slot, and then puts each slot that is new to it in doubt.
The registration asks for the record, in an ignorable field. If an earlier release drops that field, the node writes the value itself. To have every node write its own was simpler, but each then opens a link to the controller, and `MassStartTest` failed.
`originalDoesNotMisleadAPartitionThatWasCreatedWhileItsCloneRan`, `nodeThatWasOnlyDownWhileAPartitionWasCreatedWaitsForNobody`, `nodeWhoseStartHasNoRecordWritesOneItself`.
At first a clone that ran beside its original, with the same address, left a record before it gave way, which `DuplicateIdTest` showed. A node now looks at its own address first.

A tester of restarts then found that a sound node could take its own earlier boot for a clone. That boot's registration waited in a paused seed, and was recorded after the next boot's. After one more kill, a partition with a healthy majority waited without limit for its third replica.
Such a late request could also replace a real clone's record. A request now carries the version of its node's metadata, and replaces only a record whose start came before that version. A boot that has ended cannot have seen such a version. A running node that is refused catches up, and then writes the value itself.
`nodeDoesNotTakeItsEarlierBootForAClone`, `lateRecordOfAStartDoesNotReplaceALaterOne`.

Another tester found two stalls that the record had caused.

- The controller answers nobody while a write is under way, and a reboot had become a write. So with two of its three disks frozen, one reboot kept every secured node that started from letting users in.
  Now it records no start while it lacks a majority whose writes are less than 0.5 s overdue. It answers the registration without the record, and the node writes that later. Until then the node trusts no new slot, as before.
  `rebootDoesNotSilenceAControllerWhoseMajorityIsFrozen`.
- A node whose `--restart-wait` passed before it registered wanted no record, so that of its earlier boot stayed, and passed for a clone's once the option was removed. Such a node now replaces that record.
  `nodeThatRebootedWithALimitOnTheWaitFindsNoCloneOnceThatIsRemoved`.

Each has a narrow rest, with an expected failure. A reboot that registered before the freeze showed still silenced the controller, which [has since been fixed](l2c-unsaved-delta-silences-controller.md).
The other has since been fixed, as a node now remembers its own earlier boots: `rebootedNodeFindsNoCloneIfTheLimitOnTheWaitIsRemovedBeforeItReachesTheController`.

**Cost.** The registration after a reboot now waits for that look, 0.3 s at most, and needs a write by the controller, and the metadata has about 40 bytes for each node that has rebooted. A clone that runs an earlier release leaves no record, and a node with a `--restart-wait` does not heed one.
A node that reboots before it has saved its last record needs a second write. Once a node has found a real clone, the replicas that it had trusted only for being new compare logs at its next start, even a clean one, and so wait for an absent peer.
`nodeThatHasFoundACloneWaitsForNobodyAtItsNextCleanStart` is the expected failure for that.

## Still open

**Given up**, since no fix is possible. Two cases cannot be prevented. Both need every peer that remembers better to be out of reach. In each, two runs give the nodes that are left the same disks, memory and messages, and one of the runs must serve.

- **A virtual machine goes back with its memory** (its messages are now [returned](../returned-streams.md#a-diverged-replica)). Node 3 is cut off, and node 2 stands still at some moment. In one run node 1 then dies, and node 2 goes on from that moment. In the other, node 2 first goes on, saves a message with node 1,
  and is put back to that moment as node 1 dies. Node 3 returns. Only node 1 saw the difference. To wait for it in the second run is to wait in the first, where one node of three has died.
  To put a node in doubt after every pause or restart would not end it, since its clocks can go back with its memory. It then sees only that a link has gone, so every election would need every voter. A clone that gets the memory too is the same case.
- **The first node goes back to before any other had joined, and hears nobody**. In one run it is a cluster of one that has rebooted. In the other, the cluster grew in between. The same goes for a snapshot of two nodes, if the second has not heard of the growth either, or was drained or replaced at the time.
  Only an operator can tell the two runs apart, so a fix would have every cluster of one wait for its operator after every reboot. [What it acknowledges is now kept](l2-first-node.md).

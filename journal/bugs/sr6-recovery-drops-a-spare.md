# SR6, LD4: A recovery drops what a surviving spare has

**Found by** two testers, both models, on 0.6.0.

**How it showed.** A leader saved 100 messages with the spare while the third voter trailed. After a power cut the leader stayed away, and the recovery went on from the trailing voter.
The stream lacked the 100. In the internal topics, where nothing is returned, 9 of 40 groups' offsets and 10 of 40 retained messages went back for good.

**Cause.** Only a whole log can survive, and a spare's was set aside whatever it had.

**Fix.** Before a plan is shown, the best whole replica copies what follows its log in any log that is more up to date (`LogJoiner`). The plan is then made from a new survey.
Such a log is part of the log of the leader that wrote its last entry. So the copy is as safe as a late message from that leader, and goes through the follower's own code.

| option | why not |
|---|---|
| The spare copies its history, and survives | It moves the whole history while the partition is down, to keep a few messages. |
| The survivor copies after the recovery is decided | The spare would have to keep its log meanwhile, and every crash in between needs a rule. |
| Plan from the summaries, and copy once the plan is confirmed | A summary cannot tell whether two logs fit. A wrong guess would fail at each confirmation. |
| **Copy first, and plan from what is there** | Chosen. It gives nothing up, so it needs no operator's word. |

**Wrong guess.** The first form called the survivor's shard directly. A node's call to itself stays on the caller's loop, so a plan asked of the survivor never ended.

**Test.** `SparesInRecoveryTest.whatOnlyTheSpareHasIsJoinedToTheBestWholeLog` and `OffsetsAfterRecoveryTest.offsetThatOnlyASpareHasIsKept`. `bin/simulate --recoveries --spares` no longer lets a plan give up what a spare has saved beyond the survivor's log.

**Cost.** A plan asks every node twice if there was something to copy. While a copy takes over 5 s, or its disk is frozen, the plan gets 503, which names both nodes.
It takes wire version 8 on the nodes concerned, and no raise of the level.

**What is left.** If entries lie between the whole log's end and the spare's start, both other voters are gone and the two cannot be joined. The spare's messages are then returned,
and a coordinator's spare [has no such gap](sr9-spare-beyond-a-gap.md).

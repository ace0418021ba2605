# LD1, SR1: One rack acknowledges messages alone

**Found by** two models that tested 0.6.0.

**How it showed.** After two restarts or two slow disks in turn, a spare and the replica that it stood for both voted, in one rack. That rack acknowledged over 300 messages alone, and they were lost with it.

**Cause.** Only the controller knew racks. It placed the spare for one node, and the leader gave it, or the old replica, the vote of another.

**Fix.** `RackRule` judges every change of voters. [The decision](../rack-rule.md) has the options.

**Test.** `SpareRackTest`, of which eight cases failed before. The simulator's `SAVED_IS_IN_TWO_RACKS` holds in every run, and with the rule taken out it fails 8 of the first 60 seeds of `--spares`, and the model has the rule `NO_RACK_GETS_A_MAJORITY`.

**Cost.** A spare hides no second fault in a rack that has no free node. See the decision.

## A relative: a move by hand

**Found by** the new invariant, and at the same time by a model on real nodes (RE1), which lost 1,198 messages by it. It needs no spare. A reassignment to three other nodes of the same three racks let each newcomer take any leaving replica's vote, so two votes shared a rack until the next had copied its log.
The controller's own moves avoided that by going in steps. The rule now covers `Reconfiguration` too. `SpareRackTest.moveByHandToOtherNodesOfTheSameRacksKeepsOneVoteInEach`.

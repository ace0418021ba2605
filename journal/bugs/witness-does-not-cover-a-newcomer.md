# A witness did not cover a newcomer

**Found by** [the model of spares](../spares-model.md), as a lead about ordinary moves. The simulator then showed it in the code. It has not been tried on real processes.

**How it showed.** C is out, and A and B shut it out. D, which is to replace C, has rebooted since, and so has not joined that absence. A begins the swap, and only D stores that.
C comes back, and reaches only D. A and C elect D, which saves a message. A's volume then goes back to before the swap, and A compares its log with B's alone. The two elect a second leader of the same term, without the message.

**Cause.** A witness shows that A and B did nothing with C. But a replica asked only the voters that its own log or the witness's named, and D could act for C.

**Fix.** A witness stands in only once every other node that the metadata names for the partition has reported, or is itself out, with the same witnesses. The metadata is from after the reboot, so it names every newcomer.
D's report has the swap, so its log and its term count. A learner can be elected too, so there is no witness while a non-voter has an entry of a term that no voter's log has.

**Rejected.** The model has each newcomer shut the absent node out from its first message. In the code, a node that has rebooted may not join an earlier absence, and a learner from before the absence may never have heard of it. Asking needs no state.

**Cost.** A replica that loses power beside an absent voter also waits for a learner that went down with it. Nothing is added to a publish.

**Test.** `WitnessTest.diskThatWentBackToBeforeASwapWaitsForTheNewcomer`. No test has the elected learner, and no model has the rule in this form.

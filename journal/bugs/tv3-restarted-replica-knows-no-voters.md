# TV3: A young replica that restarts does not know its voters

**Found by** a tester, a model, after 0.4.0.

**How it showed.** All replicas were killed between a deletion and their uploads. `stream restore` lacked the last batch.

**Cause.** The first voters come with the assignment, and are in no log until its first checkpoint. So no majority of votes was found.

**Fix.** A node's note of its deleted replicas has those voters.

**Cost.** Eight bytes for each voter in that note.

**Test.** `DeletedStreamTest.replicasThatRestartBeforeTheirFirstCheckpointStillKnowTheirVoters`.

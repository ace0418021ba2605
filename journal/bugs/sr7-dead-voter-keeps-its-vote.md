# SR7, SR3: A slow replica never gets a vote back

**Found by** a model that tested 0.6.0.

**How it showed.** A dead voter kept its vote beside a slow replica that had none, so the spare's stop ended all writes (SR7). A drain to the spare's node waited for as long as the disk stayed slow (SR3).

**Cause.** Slow, frozen and dead had one rank, and no member of that rank could be given a vote.

**Fix.** A member that is out of touch, or has had a write pending for 5 s, ranks below one that is slow. The last leaving replica of a move gives its vote to the last slot, however slow that is.
A disk of 2 s under load is never caught up, so a slow member needs only to hold all up to the last change of members. [The rack rule](../rack-rule.md) outranks both.

**Test.** `SpareRackTest.slowReplicaTakesTheVoteOfADeadOne` and `moveToTheSparesNodeEndsBesideTheSlowDisk`.

**Cost.** One more swap when a node restarts beside a slow one. After such a move the partition has no slack until it gets a new spare.

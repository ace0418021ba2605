# F5: A node that catches up runs out of heap

**How it showed.** While a node was down, 5,000 producers wrote to each of 1,000 partitions in turn. The node then died at every start, even
with an empty folder, holding 16 times the producers that it had room for.

**Cause.** The bound is for a node at one moment, but entries in each log enforce it. Catch-up replays all logs in step, so peaks that were
far apart in time add up.

**Fix.** Producers now [come and go a day apart](bug-w1-forgotten-producers.md) at the fastest, but a log holds many days, and older logs hold the
old churn. So behind each probe a leader sends the offset below which its committed entries have forgotten producers (`ForgottenProducers`).
A follower that is short of room then remembers no producer until it gets to that offset. It ends with the same producers, and cannot lead before it has the entries.
A recovery calls that off.

While a node is away it cannot say that it is full, so its peers share out the room that it last had.

**Test.** `ProducerRoomTest.nodeThatCatchesUpDoesNotHoldAtOnceWhatCameAndWent` and `nodeThatIsAwayIsNotGivenMoreThanItCanRemember`,
and `PartitionStateTest.followerThatForgetsAhead…`.

**Cost.** One small message with wire version 3. A node can still be over its bound by what it replays in a fraction of a second.

**What remains.** Replicas that are moved to a node bring their producers along, whatever its room. It then refuses new producers, but one with several
times too many can run out of heap (`ProducerRoomTest.replicasThatMoveToANodeBringNoMoreProducersThanItHasRoomFor`, expected to fail). The controller would have to
place replicas by their producers.

A follower that has forgotten ahead can also come to differ from the other replicas: if it restarts midway through a log from before level 3, or if a recovery gives up the entries
that it was told of (`PartitionStateTest.soItDoesIfItRestartsOnTheWay` and `followerThatForgotAheadOfARecoveryAgreesWithOneThatDidNot`, expected to fail). If one leader then tells a producer
to begin again and the next still remembers it, a new message can be called a duplicate.
